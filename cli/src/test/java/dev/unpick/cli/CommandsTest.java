package dev.unpick.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.config.Declarations;
import dev.unpick.node.local.LocalCluster;
import dev.unpick.sdk.Declaration;
import dev.unpick.terminal.TerminalCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The commands on data and repairs. */
class CommandsTest extends CafeCluster {
  @Test
  void historySuggestsDeclarationsThatTheClusterFileTakes() throws IOException {
    ok("edit", "cafe.menu", "pikelet", "price=30", "--insert");
    ok("call", "cafe.order", "{\"customer\":\"dee\",\"item\":\"pikelet\"}");

    String suggested = ok("declarations").out();

    String rest = "name: cafe\njars: [{path: cafe.jar}]\nnodes: [{name: n, count: 3, port: 1}]\n";
    Path file = Files.writeString(folder.resolve("declared.yaml"), rest + suggested);
    assertThat(Declarations.ofRelease(ClusterFile.read(file).jars()).byName())
        .containsEntry("cafe.order", new Declaration(List.of("tab"), List.of()));
  }

  @Test
  void aRefusedReversalIsNotShownAsCompensated() {
    ok("call", "cafe.tip", "{\"jar\":\"bar\",\"cents\":900}", "--as=tipper");
    String id =
        ok("revoke", "tipper", "--apply", "--reason=Wrong", "--json")
            .json()
            .at("/repair/id")
            .asText();

    Ran watched = run("repair", "watch", id, "--settled");

    assertThat(watched.out())
        .containsPattern("compensated +to decide +kept\\s+cafe.tip( +0){5} +1 +0");
    assertThat(watched.exitCode()).isEqualTo(3);
    ok("decision", "resolve", "--group=refused:cafe:tip", "--outcome=leave", "--reason=A gift");
    ok("repair", "watch", id, "--settled");
  }

  @Test
  void closingAQuestionAboutUnseenReadersNeedsAnAcceptance() {
    String id = "999:unseen-readers:shop.items";
    assertThat(run("decision", "close", id, "--reason=Read").err()).contains("--accept-untraced");
    assertThat(run("decision", "close", id, "--reason=Read", "--accept-untraced").err())
        .doesNotContain("--accept-untraced")
        .contains("999");
  }

  @Test
  void likeQuestionsAreExplainedOnce_andClosedTogether() {
    ok("edit", "cafe.menu", "tart", "price=30", "--insert");
    ok("edit", "cafe.tab", "quinn", "owed=100", "--insert");
    String order = "{\"customer\":\"quinn\",\"item\":\"tart\"}";
    var questions = new ArrayList<String>();
    for (String bot : List.of("meddler-1", "meddler-2")) {
      ok("edit", "cafe.tab", "quinn", "owed=70", "--as=" + bot);
      ok("call", "cafe.order", order, "--as=mender");
      Ran repair = ok("revoke", bot, "--apply", "--reason=Wrong", "--json");
      questions.add(repair.json().at("/repair/id").asText() + ":fixed-by-hand:cafe.tab.owed");
    }
    String first = questions.getFirst();
    String last = questions.getLast();
    assertThat(ok("decision", "list").out())
        .contains(first, last, ", likewise")
        .containsOnlyOnce("counts twice");

    assertThat(run("decision", "close", first, last, "--seen=1", "--reason=Sales").err())
        .contains("one by one");
    assertThat(ok("decision", "close", first, last, "--reason=Sales", "--json").json()).hasSize(2);
    assertThat(ok("decision", "list").out()).doesNotContain(first, last);
  }

  @Test
  void aFixByHandIsListedAndUndone_andItsQuestionClosed() {
    ok("edit", "cafe.menu", "flan", "price=30", "--insert");
    ok("edit", "cafe.tab", "pat", "owed=100", "--insert");
    ok("edit", "cafe.tab", "pat", "owed=70", "--as=fiddler");
    ok("call", "cafe.order", "{\"customer\":\"pat\",\"item\":\"flan\"}", "--as=mender");
    String id =
        ok("revoke", "fiddler", "--apply", "--reason=Wrong", "--json")
            .json()
            .at("/repair/id")
            .asText();
    String question = id + ":fixed-by-hand:cafe.tab.owed";
    assertThat(run("repair", "watch", id, "--settled").exitCode()).isEqualTo(3);
    assertThat(ok("decision", "list").out()).contains(question + " (1 counter)");

    assertThat(run("decision", "show", question + "x").err()).contains("(not-found)");
    Ran shown = ok("decision", "show", question, "--json");
    assertThat(shown.err()).contains("by mender", "It added 30 to pat");
    String fix = shown.json().at("/items/0/action").asText();
    String other =
        ok("edit", "cafe.menu", "flan", "price=40", "--json").json().get("action").asText();
    assertThat(run("decision", "undo", fix, other, "--question", question, "--reason=A fix").err())
        .contains("does not list " + other);
    ok("decision", "undo", fix, "--question", question, "--reason=A fix");
    ok("decision", "close", question, "--seen=1", "--reason=All checked");

    assertThat(ok("get", "cafe.tab", "pat").out()).contains("owed: 100");
    assertThat(ok("repair", "watch", id, "--settled").out())
        .contains("Closed question", "All checked");
  }

  @Test
  void aBadPriceIsPlannedAppliedDecidedExplainedAndReinstated() throws IOException {
    ok("edit", "cafe.menu", "tea", "price=200", "--insert");
    ok("edit", "cafe.menu", "tea", "price=9000", "--as=bot");
    ok("call", "cafe.order", "{\"customer\":\"a\",\"item\":\"tea\"}", "--as=till");
    String receipt =
        ok("get", "cafe.tab", "a", "owed", "--as=cook", "--json").json().get("receipt").asText();
    ok("edit", "cafe.tab", "a", "note=big spender", "--cite=" + receipt, "--as=waiter");

    Ran planned = ok("revoke", "bot", "--reason=Wrong prices", "--json");
    String id = planned.json().at("/repair/id").asText();
    assertThat(planned.err())
        .contains("planned", "cafe.menu tea price: 9000 -> 200", "unpick repair apply " + id);
    assertThat(run("edit", "cafe.menu", "tea", "price=1", "--as=bot").err()).contains("(revoked)");
    assertThat(ok("get", "cafe.tab", "a").out()).contains("owed: 9000");
    assertThat(ok("status").out()).contains("Repair " + id + " (revoke bot) is planned");

    ok("repair", "apply", id);
    assertThat(ok("get", "cafe.tab", "a").out()).contains("owed: 200", "big spender");
    assertThat(ok("repair", "effects", id, "--status=re-executed").out())
        .contains("cafe.tab a owed: 9000 -> 200");
    assertThat(ok("why", "cafe.tab", "a", "owed").out())
        .contains("by till", "by bot", "Wrong prices");
    assertThat(ok("history", "cafe.menu", "tea").out()).contains("by bot", "undone");

    JsonNode group = ok("decision", "list", "--principal=waiter", "--json").json().at("/groups/0");
    assertThat(ok("decision", "list", "--principal=waiter").out())
        .contains("Choose from: keep, undo, replace, with --seen '" + group.get("seen").asText());
    String undoing =
        ok(
                "decision",
                "undo",
                "--group=" + group.get("id").asText(),
                "--reason=No longer true",
                "--json")
            .json()
            .get("repair")
            .asText();
    assertThat(ok("get", "cafe.tab", "a").out())
        .contains("owed: 200")
        .doesNotContain("big spender");
    ok("decision", "reopen", undoing, "--reason=Too hasty");
    assertThat(ok("decision", "list", "--principal=waiter").out())
        .contains("1 decision in 1 group");
    String named = "--group=" + group.get("id").asText();
    Ran cascade = ok("decision", "undo", named, "--cascade", "--reason=All of them", "--json");
    assertThat(cascade.err()).contains("planned", "unpick repair apply");
    assertThat(ok("repair", "stop", cascade.json().get("repair").asText(), "--reason=No").out())
        .contains("discarded", "stop by");

    Path audit = folder.resolve("audit.csv");
    ok("export", "audit", id, audit.toString());
    assertThat(Files.readString(audit))
        .contains("Wrong prices", ",bot,undone,", ",till,re-executed,")
        .containsPattern("decision,.*,undo,.*,repair " + undoing + ",No longer true")
        .contains("big spender");

    ok("unblock", "bot", "--reason=Mended");
    ok("edit", "cafe.menu", "waffle", "price=50", "--insert", "--as=bot");
    ok("edit", "cafe.menu", "crumpet", "price=5", "--insert", "--as=bot");
    assertThat(
            ok(
                    "revoke",
                    "bot",
                    "--handler=cafe.+edit",
                    "--key-prefix=cr",
                    "--reason=Again",
                    "--apply")
                .out())
        .contains("revoke bot in cafe.$edit for keys cr*", "done");
    assertThat(ok("get", "cafe.menu", "waffle", "--as=taster").out()).contains("price: 50");
    assertThat(ok("get", "cafe.menu", "crumpet", "--as=taster").out()).contains("has no row");

    ok("reinstate", "bot", "--reason=It was right", "--apply");
    assertThat(ok("get", "cafe.tab", "a").out()).contains("owed: 9000");
  }

  @Test
  void aFileSuppliesTheRightPrices() throws IOException {
    ok("edit", "cafe.menu", "pie", "price=300", "--insert", "--as=chef");
    String wrong =
        ok("edit", "cafe.menu", "pie", "price=4000", "--as=chef", "--json")
            .json()
            .get("action")
            .asText();
    String needless =
        ok("edit", "cafe.menu", "flan", "price=10", "--insert", "--as=chef", "--json")
            .json()
            .get("action")
            .asText();
    ok("call", "cafe.order", "{\"customer\":\"p\",\"item\":\"pie\"}", "--as=diner");
    assertThat(ok("why", "cafe.tab", "p", "owed").out())
        .contains("by diner", "<- read from cafe.$edit pie by chef", "price: 300 -> 4000", wrong);
    Path file = folder.resolve("prices.csv");
    String lines = "\uFEFFAction,undo,%s\r\n%s,,400\r\n%s,yes,\r\n,,\r\n";

    Files.writeString(file, lines.formatted("fields.price", wrong, wrong));
    assertThat(run("amend", file.toString(), "--reason=Test").err())
        .contains("line 3", "also on line 2");
    Files.writeString(file, lines.formatted("price", wrong, needless));
    assertThat(run("amend", file.toString(), "--reason=Test").err())
        .contains("Nothing was planned", wrong, "no value price");

    Files.writeString(file, lines.formatted("fields.price", wrong, needless));
    Ran planned = ok("amend", file.toString(), "--reason=From the list", "--json");
    assertThat(planned.err()).contains("amend 2 actions", "price: 4000 -> 400");
    ok("repair", "apply", planned.json().at("/repair/id").asText());

    assertThat(ok("why", "cafe.tab", "p", "owed").out())
        .contains("decided to replace it: From the list");
    assertThat(ok("get", "cafe.menu", "flan", "--as=critic").out()).contains("has no row");
    ok("edit", "cafe.menu", "pie", "price=410", "--as=chef");
    assertThat(run("patch", "cafe.order", "--from=1", "--to=2", "--reason=Test").err())
        .contains("active version of cafe.order is 1");
  }

  @Test
  void anApprovalIsRefusedIfAColleagueHasAddedToThePlanSinceItWasShown() throws IOException {
    var files = new ArrayList<String>();
    for (String item : List.of("muffin", "tart")) {
      Ran made = ok("edit", "cafe.menu", item, "price=1", "--insert", "--as=cook", "--json");
      String undo = "action,undo\n%s,yes\n".formatted(made.json().get("action").asText());
      files.add(Files.writeString(folder.resolve(item + ".csv"), undo).toString());
    }
    String plan =
        ok("amend", files.get(0), "--reason=Mine", "--json").json().at("/repair/id").asText();
    ok("amend", files.get(1), "--reason=One more", "--plan=" + plan, "--as=colleague");

    assertThat(run("repair", "apply", plan).err()).contains("added to since you read it");

    assertThat(run("repair", "discard", plan, "--reason=No").err())
        .contains("added to since you read it");

    assertThat(ok("repair", "show", plan).out()).contains("planned", "amend 2 actions");
    ok("repair", "apply", plan);
  }

  @Test
  void anApprovalDoesNotCoverWhatAColleaguesRepairHasAdded() throws IOException {
    Ran made =
        ok("edit", "cafe.menu", "strudel", "price=1", "--insert", "--as=temp-baker", "--json");
    String undo = "action,undo\n%s,yes\n".formatted(made.json().get("action").asText());
    String file = Files.writeString(folder.resolve("strudel.csv"), undo).toString();
    String amendment =
        ok("amend", file, "--reason=Wrong", "--as=temp-lead", "--json")
            .json()
            .at("/repair/id")
            .asText();
    ok("repair", "apply", amendment);
    String plan =
        ok("revoke", "temp-baker", "--reason=Wrong", "--json").json().at("/repair/id").asText();
    ok("revoke", "temp-lead", "--reason=Hasty", "--apply", "--as=colleague");
    ok("repair", "watch", plan, "--as=colleague");

    assertThat(run("repair", "apply", plan).err()).contains("grow since you read it");

    assertThat(ok("repair", "show", amendment).out())
        .contains("revoked an author of its decisions");
    ok("repair", "show", plan);
    ok("repair", "apply", plan);
  }

  @Test
  void aWriteCitesWhatItsUserHasRead() {
    ok("edit", "cafe.menu", "bun", "price=100", "--insert", "--as=baker");
    ok("edit", "cafe.menu", "bun", "price=70", "--as=cutter");
    ok("get", "cafe.menu", "bun", "--as=ann");
    ok("get", "cafe.menu", "bun", "--as=bob");
    ok("edit", "cafe.menu", "bun", "price=100", "--as=baker");
    ok("get", "cafe.menu", "bun", "--as=ann");
    ok("edit", "cafe.tab", "ann", "note=owed 30 more", "--insert", "--as=ann");
    ok("edit", "cafe.tab", "cyd", "note=read nothing", "--insert", "--as=cyd");

    ok("revoke", "cutter", "--reason=Test", "--apply");

    assertThat(ok("decision", "list", "--principal=ann").out()).contains("cited-read-changed");
    assertThat(ok("decision", "list", "--principal=cyd", "--json").json().get("groups")).isEmpty();
    String[] fix = {"edit", "cafe.menu", "bun", "price=130", "--as=bob"};
    assertThat(run(fix).err()).contains("stale-receipt", "Nothing was saved");
    assertThat(ok("get", "cafe.menu", "bun", "price", "--as=bob").out()).contains("price: 100");
    assertThat(run(fix).err()).contains("stale-receipt");
    ok("get", "cafe.menu", "bun", "--as=bob");
    ok(fix);
    ok("edit", "cafe.tab", "ann", "note=other work", "--as=ann", "--forget-reads");
  }

  @Test
  void aHandlerThatLoopsHarmsNeitherItsNodeNorARepair() {
    String order = "{\"customer\":\"b\",\"item\":\"cake\"}";
    ok("edit", "cafe.menu", "cake", "price=7", "--insert");
    assertThat(run("call", "cafe.order", order).err()).contains("was stopped after");
    ok("edit", "cafe.menu", "cake", "price=70", "--as=rounder");
    ok("call", "cafe.order", order, "--as=kiosk");

    JsonNode repaired = ok("revoke", "rounder", "--reason=Test", "--apply", "--json").json();
    assertThat(repaired.at("/repair/state").asText()).isEqualTo("done");
    assertThat(ok("decision", "list", "--principal=kiosk").out())
        .contains("now-throws", "was stopped after");
  }

  @Test
  void anImportLoadsAllOrNothingAndIsSafeToRepeat() throws IOException {
    String good = "key,name,cost\n1,=cmd(),1.10\n2,\" two\nlines\",-3\n";
    String bad = Files.writeString(folder.resolve("bad.csv"), good + "1,again,1\n").toString();
    Ran refused = run("import", "cafe.stock", bad);
    assertThat(refused.exitCode()).isEqualTo(1);
    assertThat(refused.err()).contains("line 5: the key 1 is also on line 2");
    assertThat(ok("get", "cafe.stock", "1").out()).contains("has no row");

    String file = Files.writeString(folder.resolve("good.csv"), good).toString();
    assertThat(ok("import", "cafe.stock", file, "--json").json().get("inserted").asInt())
        .isEqualTo(2);
    assertThat(ok("import", "cafe.stock", file, "--json").json().get("unchanged").asInt())
        .isEqualTo(2);

    Path exported = folder.resolve("stock.csv");
    ok("export", "rows", "cafe.stock", exported.toString());
    assertThat(Files.readString(exported)).contains("1,'=cmd(),1.10");
    ok("import", "cafe.copy", exported.toString());
    for (String key : List.of("1", "2")) {
      assertThat(ok("get", "cafe.copy", key, "--json").json().get("fields").toString())
          .isEqualTo(ok("get", "cafe.stock", key, "--json").json().get("fields").toString());
    }

    ok("edit", "cafe.stock", "1", "cost=1.1");
    Ran differing = run("import", "cafe.stock", file);
    assertThat(differing.exitCode()).isEqualTo(TerminalCommand.NEEDS_ATTENTION);
    assertThat(differing.err()).contains("1 exists, with cost 1.1 and not 1.10");
  }

  @Test
  void everyExportOfRowsImports() throws IOException {
    String half = "x".repeat(150_000);
    String rows =
        """
        {"key":"large","front":"%s","back":"%s","length":1.234}
        {"key":"edited","front":"%s","back":"%s"}
        {"key":"long","length":0.%s}
        """
            .formatted(half, half, half, half, "1".repeat(99));
    Path file = Files.writeString(folder.resolve("scrolls-in.jsonl"), rows);
    assertThat(ok("import", "cafe.scroll", file.toString()).out()).contains("3 inserted");

    for (String name : List.of("scrolls.jsonl", "scrolls.csv", "scrolls.tsv")) {
      ok("export", "rows", "cafe.scroll", folder.resolve(name).toString());
      assertThat(ok("import", "cafe.scroll", folder.resolve(name).toString()).out())
          .contains("3 already there");
    }

    ok("edit", "cafe.scroll", "edited", "--clear=back");
    assertThat(run("import", "cafe.scroll", file.toString()).out())
        .contains("0 inserted", "1 there with other values");
  }

  @Test
  void aFleetGetsItsTokensAtOnce_andIsFoundRevokedAndLetBackInByItsLabel() throws IOException {
    Stream<String> agents = IntStream.range(0, 500).mapToObj(number -> "fleet-" + number);
    List<String> lines =
        ok(Stream.concat(Stream.of("token", "--label=model=v7"), agents).toArray(String[]::new))
            .out()
            .lines()
            .toList();
    assertThat(lines).hasSize(500);
    Path token =
        Files.writeString(
            folder.resolve("fleet.token"), lines.getLast().substring("fleet-499 ".length()));
    String underV7 = "--token-file=" + token;
    ok("edit", "cafe.menu", "soup", "price=5", "--insert", "--as=fleet-499");
    ok("edit", "cafe.menu", "soup", "price=500", underV7);

    assertThat(ok("history", "cafe.menu", "soup").out()).contains("by fleet-499 (model=v7)");
    assertThat(ok("why", "cafe.menu", "soup", "price").out()).containsPattern("model=v7 +1");
    assertThat(ok("activity", "model=v7", "--requests").out()).containsOnlyOnce("by fleet-499");
    assertThat(run("revoke", "fleet-1", "--label=model=v7", "--reason=x").err())
        .contains("takes no agents");
    String id =
        ok("revoke", "--label=model=v7", "--apply", "--reason=Bad", "--json")
            .json()
            .at("/repair/id")
            .asText();

    assertThat(ok("get", "cafe.menu", "soup", "--as=fleet-499").out()).contains("price: 5\n");
    assertThat(run("get", "cafe.menu", "soup", underV7).err()).contains("(revoked)");
    ok("unblock", "--repair=" + id, "--reason=Mended");
    assertThat(ok("get", "cafe.menu", "soup", underV7).out()).contains("price: 5\n");
  }

  @Test
  void mistakesNameTheirCause() throws IOException {
    assertThat(run("node").exitCode()).isEqualTo(2);
    assertThat(run("node", "drain", "n9", "--reason=x").err()).contains("no node of that name");
    assertThat(run("edit", "cafe.menu", "tea", "price=cheap").err()).contains("price is \"cheap\"");
    assertThat(run("edit", "cafe.menus", "tea", "price=1").err())
        .contains("cafe has no table menus");
    Path caller = folder.resolve("caller.token");
    Files.writeString(caller, ok("token", "caller", "--scope=cafe.order:call").out());
    assertThat(run("edit", "cafe.menu", "tea", "price=1", "--token-file=" + caller).err())
        .contains("no table that this token may read");
    assertThat(run("call", "cafe.order", "{oops").err()).contains("not valid JSON");
    assertThat(run("repair", "show", "999", "--json").json().get("error").asText()).contains("999");
    Ran zoneless = run("revoke", "nobody", "--reason=x", "--since=2027-01-05T02:00");
    assertThat(zoneless.exitCode()).isEqualTo(2);
    assertThat(zoneless.err()).contains("a time with its zone");
    Path token = Files.writeString(folder.resolve("token"), ok("token", "helper").out());
    assertThat(run("revoke", "nobody", "--reason=x", "--token-file=" + token).err())
        .contains("(forbidden)");
    String url = LocalCluster.of(clusterFile).cluster().urls().getFirst().toString();
    assertThat(run("status", "--url=" + url, "--token-file=" + token).err())
        .contains("--authority");
  }
}
