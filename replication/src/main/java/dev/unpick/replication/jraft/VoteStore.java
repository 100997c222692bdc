package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import dev.unpick.replication.disk.Mark;
import dev.unpick.replication.disk.VoteFile;
import dev.unpick.replication.disk.VoteFile.Vote;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/** JRaft's term and vote in a {@link VoteFile}. It moves the mark before a vote is sent. */
final class VoteStore implements RaftMetaStorage {
  private final VoteFile file;
  private final Mark mark;
  private final Consumer<IOException> onFailure;

  VoteStore(Path directory, Mark mark, Consumer<IOException> onFailure) throws IOException {
    this.file = new VoteFile(directory);
    this.mark = mark;
    this.onFailure = onFailure;
    mark.noteVote(file.vote().term(), !file.vote().candidate().isEmpty());
  }

  /** Whether the term and the vote that were promised are here, or have been overtaken. */
  boolean holds(Mark.Promises promises) {
    Vote vote = file.vote();
    return vote.term() > promises.term()
        || (vote.term() == promises.term() && !(promises.voted() && vote.candidate().isEmpty()));
  }

  @Override
  public long getTerm() {
    return file.vote().term();
  }

  @Override
  public PeerId getVotedFor() {
    String candidate = file.vote().candidate();
    return candidate.isEmpty() ? PeerId.emptyPeer() : Peers.of(candidate);
  }

  @Override
  public boolean setTerm(long term) {
    return setTermAndVotedFor(term, getVotedFor());
  }

  @Override
  public boolean setVotedFor(PeerId candidate) {
    return setTermAndVotedFor(getTerm(), candidate);
  }

  @Override
  public boolean setTermAndVotedFor(long term, PeerId candidate) {
    try {
      file.save(new Vote(term, candidate.isEmpty() ? "" : candidate.getIp()));
      mark.noteVote(term, !candidate.isEmpty());
      return true;
    } catch (IOException e) {
      onFailure.accept(e);
      return false;
    }
  }

  @Override
  public boolean init(RaftMetaStorageOptions options) {
    return true;
  }

  @Override
  public void shutdown() {}
}
