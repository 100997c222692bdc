package dev.unpick.core.revocation;

import dev.unpick.model.Hashes;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An immutable map from names. A change copies one path, and shares the rest. */
final class HashTrie<V> {
  private static final int BITS = 4;
  private static final int WIDTH = 1 << BITS;

  private sealed interface Node {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Branch(@Nullable Node[] children) implements Node {}

  /** Only names whose whole hashes are equal are chained. */
  private record Leaf(long hash, String name, Object value, @Nullable Leaf next) implements Node {}

  private final @Nullable Node root;

  HashTrie() {
    this(null);
  }

  private HashTrie(@Nullable Node root) {
    this.root = root;
  }

  @SuppressWarnings("unchecked")
  @Nullable V get(String name) {
    Node node = root;
    long hash = node == null ? 0 : Hashes.of(0, name);
    for (int shift = 0; node instanceof Branch branch; shift += BITS) {
      node = branch.children[slot(hash, shift)];
    }
    for (var leaf = (Leaf) node; leaf != null; leaf = leaf.next) {
      if (leaf.name.equals(name)) {
        return (V) leaf.value;
      }
    }
    return null;
  }

  /** Shows each name's value, in no useful order. */
  void forEach(Consumer<V> visitor) {
    forEach(root, visitor);
  }

  @SuppressWarnings("unchecked")
  private void forEach(@Nullable Node node, Consumer<V> visitor) {
    if (node instanceof Branch branch) {
      for (Node child : branch.children) {
        forEach(child, visitor);
      }
    } else {
      for (var leaf = (Leaf) node; leaf != null; leaf = leaf.next) {
        visitor.accept((V) leaf.value);
      }
    }
  }

  HashTrie<V> with(String name, V value) {
    return new HashTrie<>(insert(root, new Leaf(Hashes.of(0, name), name, value, null), 0));
  }

  private static Node insert(@Nullable Node node, Leaf leaf, int shift) {
    if (node == null) {
      return leaf;
    }
    if (node instanceof Leaf old && old.hash == leaf.hash) {
      Leaf chain = leaf;
      for (Leaf each = old; each != null; each = each.next) {
        chain =
            each.name.equals(leaf.name) ? chain : new Leaf(each.hash, each.name, each.value, chain);
      }
      return chain;
    }
    @Nullable Node[] children =
        node instanceof Branch branch ? branch.children.clone() : new Node[WIDTH];
    if (node instanceof Leaf old) {
      children[slot(old.hash, shift)] = old;
    }
    int slot = slot(leaf.hash, shift);
    children[slot] = insert(children[slot], leaf, shift + BITS);
    return new Branch(children);
  }

  private static int slot(long hash, int shift) {
    return (int) (hash >>> shift) & (WIDTH - 1);
  }
}
