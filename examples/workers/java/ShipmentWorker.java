import io.camunda.client.CamundaClient;
import io.camunda.client.api.response.ActivatedJob;
import java.time.Duration;
import java.util.Map;
import java.util.function.Function;

/** A worker for the shipment process, using Camunda's Java client. CAMUNDA_REST_ADDRESS names the cluster. */
public class ShipmentWorker {
  public static void main(String[] args) throws InterruptedException {
    try (CamundaClient client = CamundaClient.newClient()) {
      work(client, "book-carrier", ShipmentWorker::bookCarrier);
      work(client, "reroute", job -> Map.of("port", "Antwerp"));
      Thread.currentThread().join();
    }
  }

  /** A job may be handed out twice, so this is idempotent: the reference depends only on the shipment. */
  private static Map<String, Object> bookCarrier(ActivatedJob job) {
    return Map.of("customsRef", "CUSTOMS-" + job.getVariable("trackingNumber"));
  }

  private static void work(
      CamundaClient client, String type, Function<ActivatedJob, Map<String, Object>> handler) {
    client
        .newWorker()
        .jobType(type)
        .handler((jobs, job) -> jobs.newCompleteCommand(job).variables(handler.apply(job)).send())
        .name("kestrel-java")
        .timeout(Duration.ofSeconds(10))
        .open();
  }
}
