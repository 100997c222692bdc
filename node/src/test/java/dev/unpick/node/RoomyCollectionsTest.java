package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoomyCollectionsTest {
  @Test
  void aLaterCollectionNeitherSpoilsTheVerdictNorStandsInForAnEarlierOne() {
    var roomy = new RoomyCollections(1);
    roomy.add(2);
    roomy.add(4);

    assertThat(roomy.awaitAll(2, 1)).isTrue();
    assertThat(roomy.awaitAll(3, 1)).isFalse();
  }
}
