package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/model/dmn/dmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/security/auth"
)

// A company is a node with tokens, and with the same models for two business units, retail and freight.
type company struct {
	*listeners
	t               *testing.T
	tokensFile, log string
	documentsDir    string
	backupDir       string
	tokens          map[string]string
	askers          map[string]func(*api.Request) *api.Response
	// deployed has what all instances of a unit share.
	deployed map[string]unit
	// tenant is that of the tokens. naming, if set, is the one that each entry point names in its request.
	tenant, naming string
}

// A unit has names and keys, by the words that stand for them in a sample.
type unit map[string]string

// nowhere is a unit that does not exist.
var nowhere = unit{
	"unit": "nowhere", "definition": "9001", "next": "9002", "quick": "9003", "decision": "9004", "instance": "9000000000",
	"job": "9000000001", "task": "9000000002", "incident": "9000000003", "care": "9000000004", "variable": "9000000005",
	"evaluation": "9000000000-7", "message": "9000000006", "signal": "9000000007", "batch": "9000000008", "form": "9005", "requirements": "9006",
	"tenant": api.DefaultTenant, "business": "unused",
}

// secret is the value of a variable of each instance.
const secret = "hush-hush"

const unitModel = `fork: parallelGateway
price: businessRuleTask; with calledDecision decisionId UNIT-fee resultVariable fee
pack: serviceTask; job UNIT-pack
weigh: serviceTask; job UNIT-weigh
review: userTask; with userTask; with formDefinition formId UNIT-form; with assignmentDefinition candidateGroups desk
heard: receiveTask; message UNIT-hello ="UNIT"
news: receiveTask; message UNIT-news ="UNIT"
hold: intermediateCatchEvent; duration P1D
care: adHocSubProcess
  call: serviceTask; job UNIT-call
start -> price -> fork -> pack
fork -> weigh
fork -> review
fork -> heard
fork -> news
fork -> hold
fork -> care`

// startCompany makes a token for each entry of roles, under that name. There are also admin, and a boss for each unit.
func startCompany(t *testing.T, roles map[string]string) *company {
	dir := t.TempDir()
	c := &company{t: t, tokensFile: filepath.Join(dir, "tokens"), log: filepath.Join(dir, "log"), tokens: map[string]string{}, tenant: api.DefaultTenant}
	all := map[string]string{"admin": "admin", "retail-boss": "write:retail*", "freight-boss": "write:freight*"}
	maps.Copy(all, roles)
	for name, list := range all {
		parsed, err := auth.ParseRoles(list)
		require.NoError(t, err)
		c.tokens[name], err = auth.AddToken(c.tokensFile, name, parsed, time.Time{})
		require.NoError(t, err)
	}
	log, err := os.Create(c.log)
	require.NoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	config := loopback(t)
	config.Auth.Tokens = c.tokensFile
	c.backupDir = t.TempDir()
	config.BackupDir = c.backupDir
	c.documentsDir = filepath.Join(dir, "documents")
	config.Documents = c.documentsDir
	api.Retention.Set(config.Settings, time.Hour)
	config.Logger = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelError}))
	c.listeners = start(t, config)
	c.askers = map[string]func(*api.Request) *api.Response{}
	for _, token := range c.tokens {
		c.askers[token] = asker(t, c.listeners, token)
	}
	deploySketch(t, c.askers[c.tokens["admin"]], "start -> end")
	backup := c.must("admin", `{"beginBackup":{}}`).GetBackup().Id
	shard := c.must("admin", `{"getCluster":{}}`).GetCluster().Shards[0].Id
	c.deployed = map[string]unit{}
	for _, name := range []string{"retail", "freight"} {
		c.deployed[name] = c.deploy(name)
		maps.Copy(c.deployed[name], unit{"backup": fmt.Sprint(backup), "shard": fmt.Sprint(shard)})
	}
	return c
}

func (c *company) deploy(name string) unit {
	file := func(suffix string, content []byte) *api.Deployment {
		deploy := &api.Deploy{Resources: []*api.Resource{{Name: name + suffix, Content: content}}}
		response := c.askers[c.tokens["admin"]](&api.Request{Op: &api.Request_Deploy{Deploy: deploy}})
		require.Equal(c.t, api.Code_OK, response.Code, response.Detail)
		return response.GetDeployment()
	}
	process := func(id, sketch string) string {
		return fmt.Sprint(file(".bpmn", bpmntest.Sketch(id, strings.ReplaceAll(sketch, "UNIT", name))).Definitions[0].Key)
	}
	decision := file(".dmn", dmntest.Sketch(name, name+"-fee: =1")).Decisions[0]
	form := file(".form", fmt.Appendf(nil, `{"id":"%s-form","type":"default","components":[]}`, name)).Forms[0]
	batch := c.must(name+"-boss", `{"createBatch":{"type":"CANCEL_PROCESS_INSTANCE","conditions":[{"field":"businessId","operands":[{"text":"none"}]}]}}`)
	return unit{
		"tenant": c.tenant, "unit": name, "decision": fmt.Sprint(decision.Key), "requirements": fmt.Sprint(decision.RequirementsKey), "form": fmt.Sprint(form.Key),
		"definition": process(name, unitModel), "next": process(name, unitModel+"\npack -> end"),
		"quick":   process(name+"-quick", "asked: startEvent; when =go\nstart -> end\nasked -> end"),
		"message": fmt.Sprint(c.must("admin", `{"publish":{"name":"%s-rumour","timeToLive":3600000}}`, name).Key),
		"signal":  fmt.Sprint(c.must("admin", `{"broadcast":{"name":"%s-alarm"}}`, name).Key),
		"batch":   fmt.Sprint(batch.GetBatches().Batches[0].Key),
	}
}

// unit starts an instance of a unit, and returns the keys of all that it has.
func (c *company) unit(name string) unit {
	u := maps.Clone(c.deployed[name])
	key, _ := strconv.ParseUint(u["definition"], 10, 64)
	u["business"] = "b" + rand.Text()
	op := &api.Start{DefinitionKey: key, BusinessId: u["business"], Variables: fmt.Appendf(nil, `{"note":"%s of %s"}`, secret, name)}
	started := c.askers[c.tokens["admin"]](&api.Request{Op: &api.Request_Start{Start: op}})
	require.Equal(c.t, api.Code_OK, started.Code, started.Detail)
	u["instance"] = fmt.Sprint(started.Key)
	c.must("admin", `{"publish":{"name":"%s-hello","correlationKey":"%[1]s"}}`, name)
	find := func(kind string) []*api.Item {
		return c.must("admin", `{"search":{"kind":%q,"conditions":[{"field":"processInstanceKey","operands":[{"number":%d}]}]}}`, kind, started.Key).GetFound().Items
	}
	for _, item := range find("JOBS") {
		if item.Wait.ElementId == "weigh" {
			c.must("admin", `{"failJob":{"jobKey":%d}}`, item.Wait.Key)
		} else {
			u["job"] = fmt.Sprint(item.Wait.Key)
		}
	}
	elements := find("ELEMENTS")
	u["care"] = fmt.Sprint(elements[slices.IndexFunc(elements, func(item *api.Item) bool { return item.Element.ElementId == "care" })].Element.Key)
	u["task"] = fmt.Sprint(find("USER_TASKS")[0].UserTask.Key)
	u["incident"] = fmt.Sprint(find("INCIDENTS")[0].Element.Incident.Key)
	u["variable"] = fmt.Sprint(find("VARIABLES")[0].Variable.Key)
	u["evaluation"] = api.EvaluationKey(started.Key, find("DECISION_INSTANCES")[0].DecisionInstance.Version)
	return u
}

func (u unit) fill(s sample) sample {
	for word, value := range u {
		s.key = strings.ReplaceAll(s.key, "{"+word+"}", value)
		s.body = strings.ReplaceAll(s.body, "{"+word+"}", value)
	}
	return s
}

// disguise undoes fill in a reply, which may repeat what the request has named.
func (u unit) disguise(s sample, reply string) string {
	for word, value := range u {
		if strings.Contains(s.key+s.body, "{"+word+"}") {
			reply = regexp.MustCompile(`\b`+value+`\b`).ReplaceAllString(reply, "{"+word+"}")
		}
	}
	return reply
}

// ask sends a request, which is written in JSON, with the token of a name.
func (c *company) ask(name, format string, args ...any) *api.Response {
	req := new(api.Request)
	require.NoError(c.t, protojson.Unmarshal(fmt.Appendf(nil, format, args...), req))
	return c.askers[c.tokens[name]](req)
}

func (c *company) must(name, format string, args ...any) *api.Response {
	response := c.ask(name, format, args...)
	require.Equal(c.t, api.Code_OK, response.Code, response.Detail)
	return response
}

func (c *company) journalVersion(u unit) uint64 {
	return c.must("admin", `{"getView":{"instanceKey":%s}}`, u["instance"]).GetView().JournalVersion
}

func (c *company) awaitBatches() {
	require.Eventually(c.t, func() bool {
		return !slices.ContainsFunc(c.must("admin", `{"getBatches":{}}`).GetBatches().Batches, func(b *api.Batch) bool { return !b.Ended() })
	}, waitLimit, 10*time.Millisecond)
}

// An entry point is a route, a gRPC call or a kind of request on the stream.
type entryPoint struct {
	name string
	role api.Role
	try  func(token string, s sample) (_ api.Code, reply string)
}

func (c *company) entryPoints() (entryPoints []entryPoint) {
	for _, e := range c.routes.Endpoints() {
		entryPoints = append(entryPoints, entryPoint{e.Method + " " + e.Path, e.Role, func(token string, s sample) (api.Code, string) {
			name := "kept" // That of a cluster variable.
			if e.Method == "DELETE" {
				name = "spare"
			}
			path := strings.TrimSuffix(wildcard.ReplaceAllString(strings.Replace(e.Path, "{name}", name, 1), cmp.Or(s.key, "0")), "{$}")
			if !wildcard.MatchString(e.Path) {
				path += s.key
			}
			return c.send(token, e.Method, path, s.body)
		}})
	}
	conn, err := grpc.NewClient(c.grpcListener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = conn.Close() })
	for _, name := range c.grpc.Methods() {
		entryPoints = append(entryPoints, entryPoint{name, callRoles[name], func(token string, s sample) (api.Code, string) { return c.call(conn, token, name, s.body) }})
	}
	ops := new(api.Request).ProtoReflect().Descriptor().Oneofs().ByName("op").Fields()
	for i := range ops.Len() {
		empty := new(api.Request)
		empty.ProtoReflect().Mutable(ops.Get(i))
		entryPoints = append(entryPoints, entryPoint{empty.Operation(), empty.Role(), func(token string, s sample) (api.Code, string) {
			req := new(api.Request)
			require.NoError(c.t, protojson.Unmarshal(fmt.Appendf(nil, `{%q:%s,"scope":{"processes":["*"]}}`, empty.Operation(), cmp.Or(s.body, "{}")), req))
			req.Tenant = c.naming
			response := c.askers[token](req)
			return response.Code, protojson.MarshalOptions{}.Format(response)
		}})
	}
	return entryPoints
}

func (c *company) send(token, method, path, body string) (api.Code, string) {
	req, err := http.NewRequestWithContext(c.t.Context(), method, fmt.Sprintf("http://%s%s", c.httpListener.Addr(), path), strings.NewReader(body))
	require.NoError(c.t, err)
	req.Header.Set("Authorization", "Bearer "+token)
	req.Header.Set(api.TenantHeader, c.naming)
	if strings.HasPrefix(body, "--part") {
		req.Header.Set("Content-Type", "multipart/form-data; boundary=part")
	}
	req.Close = true
	resp, err := http.DefaultClient.Do(req)
	require.NoError(c.t, err)
	defer resp.Body.Close()
	reply, err := io.ReadAll(resp.Body)
	require.NoError(c.t, err)
	if resp.StatusCode < http.StatusBadRequest {
		return api.Code_OK, string(reply)
	}
	codes := map[int]api.Code{http.StatusForbidden: api.Code_PERMISSION_DENIED, http.StatusNotFound: api.Code_NOT_FOUND, http.StatusConflict: api.Code_INVALID_STATE}
	return cmp.Or(codes[resp.StatusCode], api.Code_UNKNOWN), string(reply)
}

// call returns the first message that a gRPC call answers with.
func (c *company) call(conn *grpc.ClientConn, token, name, body string) (api.Code, string) {
	found, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(name[1:], "/", ".")))
	require.NoError(c.t, err)
	in := dynamicpb.NewMessage(found.(protoreflect.MethodDescriptor).Input())
	out := dynamicpb.NewMessage(found.(protoreflect.MethodDescriptor).Output())
	require.NoError(c.t, protojson.Unmarshal([]byte(cmp.Or(body, "{}")), in))
	if c.naming != "" && !nameTenant(in, c.naming) {
		return api.Code_PERMISSION_DENIED, "the call cannot name a tenant"
	}
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(c.t.Context(), "authorization", "Bearer "+token))
	defer cancel()
	call, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, name)
	require.NoError(c.t, err)
	if err := call.SendMsg(in); err != io.EOF {
		require.NoError(c.t, err)
	}
	require.NoError(c.t, call.CloseSend())
	if err := call.RecvMsg(out); err != nil {
		known := map[codes.Code]api.Code{codes.PermissionDenied: api.Code_PERMISSION_DENIED, codes.NotFound: api.Code_NOT_FOUND, codes.FailedPrecondition: api.Code_INVALID_STATE}
		return cmp.Or(known[status.Code(err)], api.Code_UNKNOWN), err.Error()
	}
	return api.Code_OK, protojson.MarshalOptions{}.Format(out)
}

// encoded returns a document of variables as a request in JSON has it.
func encoded(variables string) string { return base64.StdEncoding.EncodeToString([]byte(variables)) }
