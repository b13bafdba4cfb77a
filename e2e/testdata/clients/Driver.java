import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.camunda.client.CamundaClient;
import io.camunda.client.api.response.ActivatedJob;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Makes the calls that clients_test.go asks for with the Java client: a JSON object a line, each way. */
public class Driver {
  private static final CamundaClient client = CamundaClient.newClient();
  private static final Duration LEASE = Duration.ofMinutes(10);

  public static void main(String[] args) throws Exception {
    var json = new ObjectMapper();
    var input = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = input.readLine()) != null; ) {
      Map<String, ?> reply;
      try {
        reply = new Driver(json.readTree(line)).make();
      } catch (RuntimeException e) {
        reply = Map.of("error", e.toString());
      }
      System.out.println(json.writeValueAsString(reply));
    }
    client.close();
  }

  private final JsonNode call;

  private Driver(JsonNode call) {
    this.call = call;
  }

  private String text(String name) {
    return call.path(name).asText();
  }

  private long number(String name) {
    return call.path(name).asLong();
  }

  private String variables() {
    return call.has("variables") ? call.get("variables").toString() : "{}";
  }

  private Map<String, ?> make() {
    return switch (text("call")) {
      case "topology" -> Map.of("brokers", client.newTopologyRequest().execute().getBrokers().size());
      case "deploy" -> deploy();
      case "start" -> start();
      case "result" -> result();
      case "publish" -> Map.of("key", client.newPublishMessageCommand().messageName(text("name"))
          .correlationKey(text("correlationKey")).messageId(text("id")).execute().getMessageKey());
      case "broadcast" -> Map.of("key",
          client.newBroadcastSignalCommand().signalName(text("name")).variables(variables()).execute().getKey());
      case "conditional" -> Map.of("key",
          client.newEvaluateConditionalCommand().variables(variables()).execute().getProcessInstances().get(0).getProcessInstanceKey());
      case "activate" -> describe(client.newActivateJobsCommand().jobType(text("type")).maxJobsToActivate(1)
          .timeout(LEASE).execute().getJobs().get(0));
      case "stream" -> stream();
      case "evaluate" -> evaluate();
      case "delete" -> Map.of("key", client.newDeleteResourceCommand(number("key")).execute().getResourceKey());
      case "search" -> search(number("key"));
      case "task" -> task();
      case "batch" -> cancelBatch();
      default -> {
        command(number("key"));
        yield Map.of();
      }
    };
  }

  /** Makes a call that is answered by its outcome alone. */
  private void command(long key) {
    switch (text("call")) {
      case "cancel" -> client.newCancelInstanceCommand(key).execute();
      case "complete" -> client.newCompleteCommand(key).variables(variables()).execute();
      case "fail" -> client.newFailCommand(key).retries(0).errorMessage(text("message")).variables(variables()).execute();
      case "throw" -> client.newThrowErrorCommand(key).errorCode(text("code")).variables(variables()).execute();
      case "retries" -> client.newUpdateRetriesCommand(key).retries((int) number("retries")).execute();
      case "timeout" -> client.newUpdateTimeoutCommand(key).timeout(number("timeout")).execute();
      case "set" -> client.newSetVariablesCommand(key).variables(variables()).local(true).execute();
      case "resolve" -> client.newResolveIncidentCommand(key).execute();
      case "modify" -> client.newModifyProcessInstanceCommand(key).activateElement(text("activate"))
          .withVariables(variables()).and().terminateElement(number("terminate")).execute();
      case "migrate" -> client.newMigrateProcessInstanceCommand(key).migrationPlan(number("definition"))
          .addMappingInstruction(text("from"), text("to")).execute();
      case "assign" -> client.newAssignUserTaskCommand(key).assignee(text("assignee")).allowOverride(false).execute();
      case "unassign" -> client.newUnassignUserTaskCommand(key).execute();
      case "update" -> client.newUpdateUserTaskCommand(key).candidateGroups(text("group")).execute();
      case "finish" -> client.newCompleteUserTaskCommand(key).variables(variables()).execute();
      case "steer" -> client.newCompleteCommand(key).withResult(r -> r.forAdHocSubProcess().activateElement(text("activate")).variables(variables())).execute();
      case "conclude" -> client.newCompleteCommand(key).withResult(r -> r.forAdHocSubProcess().completionConditionFulfilled(true)).execute();
      case "deny" -> client.newCompleteCommand(key).withResult(r -> r.forUserTask().deny(true, "not on the team")).execute();
      case "correct" -> client.newCompleteCommand(key).withResult(r -> r.forUserTask().correctAssignee(text("assignee"))
          .correctCandidateGroups(List.of(text("group"))).correctPriority(90)).execute();
      default -> throw new AssertionError("there is no call " + text("call"));
    }
  }

  private Map<String, ?> deploy() {
    var command = client.newDeployResourceCommand().addResourceFile(call.get("files").get(0).asText());
    for (int i = 1; i < call.get("files").size(); i++) {
      command.addResourceFile(call.get("files").get(i).asText());
    }
    var deployment = command.execute();
    List<String> facts = new ArrayList<>();
    deployment.getProcesses().forEach(p -> facts.add(p.getBpmnProcessId() + " v" + p.getVersion() + " in " + Path.of(p.getResourceName()).getFileName()));
    deployment.getDecisions().forEach(d -> facts.add(d.getDmnDecisionId() + " v" + d.getVersion() + " in " + d.getDmnDecisionRequirementsId()));
    deployment.getDecisionRequirements().forEach(r -> facts.add(r.getDmnDecisionRequirementsId() + " v" + r.getVersion() + " in " + Path.of(r.getResourceName()).getFileName()));
    deployment.getForm().forEach(f -> facts.add(f.getFormId() + " v" + f.getVersion() + " in " + Path.of(f.getResourceName()).getFileName()));
    return Map.of("key", deployment.getProcesses().get(0).getProcessDefinitionKey(), "facts", facts);
  }

  private Map<String, ?> start() {
    var command = client.newCreateInstanceCommand().bpmnProcessId(text("process")).latestVersion().variables(variables());
    if (call.has("before")) {
      command.startBeforeElement(text("before"));
    }
    if (call.has("businessId")) {
      command.businessId(text("businessId"));
    }
    return Map.of("key", command.execute().getProcessInstanceKey());
  }

  private Map<String, ?> result() {
    var ended = client.newCreateInstanceCommand().bpmnProcessId(text("process")).latestVersion()
        .variables(variables()).withResult().execute();
    return Map.of("key", ended.getProcessInstanceKey(), "variables", ended.getVariablesAsMap());
  }

  private Map<String, ?> stream() {
    var first = new CompletableFuture<ActivatedJob>();
    var stream = client.newStreamJobsCommand().jobType(text("type")).consumer(first::complete).timeout(LEASE).send();
    stream.exceptionally(error -> {
      first.completeExceptionally(error);
      return null;
    });
    var job = first.join();
    stream.cancel(true);
    return describe(job);
  }

  private static Map<String, ?> describe(ActivatedJob job) {
    var facts = new ArrayList<>(List.of(
        job.getBpmnProcessId() + " v" + job.getProcessDefinitionVersion(), job.getElementId(), job.getRetries() + " retries",
        job.getCustomHeaders().toString(), job.getKind() + " " + job.getListenerEventType()));
    var task = job.getUserTask();
    if (task != null) {
      facts.add(task.getUserTaskKey() + " " + task.getAction() + " " + task.getAssignee() + " " + task.getChangedAttributes() + " " + task.getPriority());
    }
    return Map.of("key", job.getKey(), "variables", job.getVariablesAsMap(), "facts", facts);
  }

  private Map<String, ?> evaluate() {
    var evaluation = client.newEvaluateDecisionCommand().decisionId(text("decision")).variables(variables()).execute();
    var table = evaluation.getEvaluatedDecisions().get(0);
    var rule = table.getMatchedRules().get(0);
    return Map.of("facts", List.of(evaluation.getDecisionOutput(), table.getDecisionType(),
        table.getEvaluatedInputs().get(0).getInputValue(), "rule " + rule.getRuleIndex(), rule.getEvaluatedOutputs().get(0).getOutputValue()));
  }

  private Map<String, ?> search(long key) {
    var instance = client.newProcessInstanceSearchRequest().filter(f -> f.processInstanceKey(key)).execute().singleItem();
    var definition = client.newProcessDefinitionGetRequest(instance.getProcessDefinitionKey()).execute();
    var incident = client.newIncidentSearchRequest().filter(f -> f.processInstanceKey(key)).execute().singleItem();
    var element = client.newElementInstanceSearchRequest().filter(f -> f.processInstanceKey(key).elementId("weigh")).execute().singleItem();
    var variable = client.newVariableSearchRequest().filter(f -> f.processInstanceKey(key).name("weight")).execute().singleItem();
    return Map.of("facts", List.of(instance.getState().name(), client.newProcessInstanceGetRequest(key).execute().getState().name(),
        definition.getProcessDefinitionId() + " v" + definition.getVersion(), incident.getErrorType().name(),
        element.getElementId() + " " + element.getType(), variable.getName() + "=" + variable.getValue()));
  }

  /** Cancels those instances of a process that have one of some keys. */
  private Map<String, ?> cancelBatch() {
    List<Long> keys = new ArrayList<>();
    call.path("keys").forEach(key -> keys.add(key.asLong()));
    var created = client.newCreateBatchOperationCommand().processInstanceCancel()
        .filter(f -> f.processDefinitionId(text("process")).processInstanceKey(key -> key.in(keys))).execute();
    return Map.of("key", created.getBatchOperationKey());
  }

  private Map<String, ?> task() {
    var task = client.newUserTaskGetRequest(number("key")).execute();
    return Map.of("key", task.getProcessInstanceKey(), "facts",
        List.of(task.getState().name(), String.valueOf(task.getAssignee()), task.getCandidateGroups().toString(), "priority " + task.getPriority()));
  }
}
