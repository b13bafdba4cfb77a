import io.camunda.client.CamundaClient;
import io.camunda.client.api.response.DocumentReferenceResponse;
import java.net.URI;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicInteger;

/** The load of bench-documents.sh. The arguments are the number of files, their size, and the nodes' addresses. */
public class Uploads {
  static final List<CamundaClient> nodes = new ArrayList<>();
  static final AtomicInteger failures = new AtomicInteger();

  interface Call<T> { T on(CamundaClient node) throws Exception; }

  static <T> T insist(int turn, Call<T> call) throws Exception {
    for (int attempt = 0; ; attempt++) {
      try {
        return call.on(nodes.get((turn + attempt) % nodes.size()));
      } catch (Exception e) {
        failures.incrementAndGet();
        if (attempt == 60) throw e;
        Thread.sleep(200);
      }
    }
  }

  static String hash(byte[] content) throws Exception {
    return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content));
  }

  static void check(boolean holds, String what) {
    if (!holds) throw new AssertionError(what);
  }

  static void tryEachOperation(CamundaClient node) throws Exception {
    var batch = node.newCreateDocumentBatchCommand()
        .addDocument().content("one").fileName("ünë.txt").contentType("text/plain").customMetadata("port", "Oslo").timeToLive(Duration.ofHours(1)).done()
        .addDocument().content("two").fileName("two.txt").done().send().join();
    check(batch.isSuccessful() && batch.getCreatedDocuments().size() == 2, "the batch");
    var first = batch.getCreatedDocuments().get(0);
    check(first.getMetadata().getFileName().equals("ünë.txt") && first.getMetadata().getExpiresAt() != null, "the metadata");
    check("Oslo".equals(first.getMetadata().getCustomProperties().get("port")), "the properties");
    var link = node.newCreateDocumentLinkCommand(first).timeToLive(Duration.ofMinutes(1)).send().join();
    check(new String(URI.create(link.getUrl()).toURL().openStream().readAllBytes()).equals("one"), "the link");
    for (var d : batch.getCreatedDocuments()) node.newDeleteDocumentCommand(d).send().join();
  }

  public static void main(String[] args) throws Exception {
    int count = Integer.parseInt(args[0]), size = Integer.parseInt(args[1]);
    for (int i = 2; i < args.length; i++) {
      nodes.add(CamundaClient.newClientBuilder().restAddress(URI.create(args[i])).preferRestOverGrpc(true)
          .maxMessageSize(2 * size).defaultRequestTimeout(Duration.ofSeconds(30)).build());
    }
    tryEachOperation(nodes.get(0));
    var pool = Executors.newFixedThreadPool(6, task -> { var t = new Thread(task); t.setDaemon(true); return t; });
    var stored = new DocumentReferenceResponse[count];
    for (String phase : List.of("uploaded", "read back", "deleted")) {
      long began = System.nanoTime();
      var tasks = new ArrayList<Callable<Object>>();
      for (int i = 0; i < count; i++) {
        int n = i;
        tasks.add(() -> {
          if (phase.equals("uploaded")) {
            byte[] content = new byte[size];
            new SplittableRandom(n).nextBytes(content);
            stored[n] = insist(n, node -> node.newCreateDocumentCommand().content(content).documentId("scan-" + n).fileName(n + ".pdf").send().join());
            check(stored[n].getContentHash().equals(hash(content)), "the hash of " + n);
          } else if (phase.equals("read back")) {
            byte[] content = insist(n + 1, node -> node.newDocumentContentGetRequest(stored[n]).send().join().readAllBytes());
            check(stored[n].getContentHash().equals(hash(content)), "the content of " + n);
          } else {
            nodes.get(0).newDeleteDocumentCommand(stored[n]).send().join();
          }
          return null;
        });
      }
      for (var done : pool.invokeAll(tasks)) done.get();
      System.out.printf("%s %d in %.1f s, after %d failed attempts%n", phase, count, (System.nanoTime() - began) / 1e9, failures.getAndSet(0));
      if (phase.equals("uploaded")) Thread.sleep(10_000); // The last node that was killed comes back.
    }
    System.exit(0);
  }
}
