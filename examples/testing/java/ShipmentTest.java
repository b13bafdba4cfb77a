import io.camunda.client.CamundaClient;
import io.camunda.client.api.search.enums.ElementInstanceState;
import io.camunda.client.api.search.enums.ProcessInstanceState;
import io.camunda.client.api.search.response.ElementInstance;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * Tests the shipment process against `millrace dev`, with Camunda's Java client. It is a plain program, so
 * that it needs no test framework. In yours, purge and pin the clock before each test.
 */
public class ShipmentTest {
  private static CamundaClient client;
  private static Instant now;

  public static void main(String[] args) throws Exception {
    try (CamundaClient opened = CamundaClient.newClient()) {
      client = opened;
      purge();
      now = Instant.now();
      advance(Duration.ZERO);
      aShipmentClosesAfterItsHoldAndItsReturnWindow();
    }
  }

  private static void aShipmentClosesAfterItsHoldAndItsReturnWindow() throws InterruptedException {
    client.newDeployResourceCommand().addResourceFile("../../models/shipment.bpmn").execute();
    client.newWorker().jobType("book-carrier")
        .handler((jobs, job) -> jobs.newCompleteCommand(job).variable("customsRef", "CUSTOMS-" + job.getVariable("trackingNumber")).send())
        .requestTimeout(Duration.ofMillis(500))
        .open();

    long key = client.newCreateInstanceCommand().bpmnProcessId("shipment").latestVersion()
        .variables(Map.of("trackingNumber", "KP-1", "port", "Oslo", "hold", "PT48H", "returnWindow", "P7D"))
        .execute().getProcessInstanceKey();
    client.newPublishMessageCommand().messageName("customs-cleared").correlationKey("CUSTOMS-KP-1").execute();

    // The worker runs beside the test, so this is the one thing to wait for.
    for (int tries = 0; tries < 3000 && !activeElements(key).contains("hold"); tries++) {
      Thread.sleep(20);
    }

    advance(Duration.ofHours(47));
    assertEquals(List.of("hold"), activeElements(key));
    advance(Duration.ofHours(1));
    assertEquals(List.of("return-window"), activeElements(key));
    advance(Duration.ofDays(7));
    assertEquals(ProcessInstanceState.COMPLETED, client.newProcessInstanceGetRequest(key).execute().getState());
  }

  private static void purge() throws Exception {
    HttpRequest request = HttpRequest.newBuilder(client.getConfiguration().getRestAddress().resolve("/api/v1/purge"))
        .POST(HttpRequest.BodyPublishers.noBody()).build();
    assertEquals(204, HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.discarding()).statusCode());
  }

  private static void advance(Duration duration) {
    now = now.plus(duration);
    client.newPinClockCommand().time(now).execute();
  }

  private static List<String> activeElements(long key) {
    return client.newElementInstanceSearchRequest()
        .filter(filter -> filter.processInstanceKey(key).state(ElementInstanceState.ACTIVE))
        .execute().items().stream().map(ElementInstance::getElementId).toList();
  }

  private static void assertEquals(Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw new AssertionError("expected " + expected + ", but got " + actual);
    }
  }
}
