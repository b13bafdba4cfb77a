package gateway_test

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func parse(t *testing.T, text string) *api.Request {
	req := new(api.Request)
	require.NoError(t, prototext.Unmarshal([]byte(text), req))
	return req
}

// submit returns the response, and the request as the engine got it, if it did.
func submit(t *testing.T, req *api.Request) (resp *api.Response, passed *api.Request) {
	engine := new(gatewaytest.Script)
	gateway.Checked(engine).Submit(t.Context(), req, func(r *api.Response) { resp = r })
	if seen := engine.Seen(); len(seen) > 0 {
		passed = seen[0]
	}
	return resp, passed
}

func requireRefused(t *testing.T, req *api.Request, code api.Code, detail string) {
	t.Helper()
	resp, passed := submit(t, req)
	require.Nil(t, passed, detail)
	require.Equal(t, code, resp.Code)
	require.Contains(t, resp.Detail, detail)
}

func TestBadRequestsNeverReachTheEngine(t *testing.T) {
	long := strings.Repeat("x", api.MaxName+1)
	for text, detail := range map[string]string{
		``:         "no operation",
		`start {}`: "either a process definition id or",
		`start {process_id: "p" definition_key: 1}`:                                      "either a process definition id or",
		`start {process_id: "p" version: -2}`:                                            "the version is -2",
		`start {process_id: "p" business_id: "` + long + `"}`:                            "business id is 257 bytes",
		`start {process_id: "p" variables: "[1]"}`:                                       "variables",
		`start {process_id: "p" variables: '{"millraceRequestId":{}}'}`:                  "must be a string",
		`broadcast {name: "s" variables: '{"millraceRequestId":"` + long + `"}'}`:        "request id is 257 bytes",
		`publish {correlation_key: "k"}`:                                                 "message name is missing",
		`publish {name: "m" time_to_live: -1}`:                                           "time to live is -1",
		`send_message {name: "m"}`:                                                       "instance key is 0",
		`cancel {instance_key: 9223372036854775808}`:                                     "instance key",
		`activate_jobs {type: "t" max_jobs: 1}`:                                          "job timeout is 0",
		`activate_jobs {type: "t" timeout: 1}`:                                           "number of jobs",
		`fail_job {job_key: 1 retry_back_off: -5}`:                                       "back-off is -5",
		`throw_error {job_key: 1}`:                                                       "error code is missing",
		`update_job {job_key: 1}`:                                                        "retries is 0",
		`update_job {job_key: 1 timeout: -1}`:                                            "job timeout is -1",
		`start {process_id: "p" start_before: ""}`:                                       "start instruction is missing",
		`modify {instance_key: 1 terminate {}}`:                                          "either the key of an element instance",
		`modify {instance_key: 1 activate {element_id: "a" variables {variables: "1"}}}`: "variables",
		`migrate {instance_key: 1 definition_key: 1 mappings {target_id: "a"}}`:          "source element id is missing",
		`update_user_task {user_task_key: 1 due_date: "tomorrow"}`:                       "not RFC 3339",
		`update_user_task {user_task_key: 1 priority: 101}`:                              "priority is 101",
		`delete_resource {}`:                                                             "resource key is 0",
		`deploy {}`:                                                                      "0 resources",
		`deploy {resources {content: "x"}}`:                                              "resource name is missing",
		`get_journal {instance_key: 1 from: 18446744073709551615}`:                       "first version is -1",
	} {
		requireRefused(t, parse(t, text), api.Code_INVALID_ARGUMENT, detail)
	}
	// Generated code decodes strings without looking at them.
	req := parse(t, `broadcast {}`)
	req.GetBroadcast().Name = "\xff"
	requireRefused(t, req, api.Code_INVALID_ARGUMENT, "UTF-8")
}

func TestAClientCannotTakeTheIDOfAThrownSignal(t *testing.T) {
	id := api.ThrownSignalID(4115516003230679048, 7)
	requireRefused(t, parse(t, `request_id: "`+id+`" broadcast {name: "s"}`), api.Code_INVALID_ARGUMENT, "instances throw")
	requireRefused(t, parse(t, `broadcast {name: "s" variables: '{"millraceRequestId":"`+id+`"}'}`), api.Code_INVALID_ARGUMENT, "instances throw")
	for _, text := range []string{`request_id: "~1.2.3" broadcast {name: "s"}`, `request_id: "` + id + `" publish {name: "m"}`} {
		_, passed := submit(t, parse(t, text))
		require.NotNil(t, passed, text)
	}
}

func TestRequestsArriveInNormalForm(t *testing.T) {
	for text, want := range map[string]string{
		`start {process_id: "p" version: -1 variables: " { } "}`:                       `start {process_id: "p"}`,
		`broadcast {name: "s" variables: '{"a": 1, "millraceRequestId": "r"}'}`:        `request_id: "r" broadcast {name: "s" variables: '{"a":1}'}`,
		`request_id: "h" broadcast {name: "s" variables: '{"millraceRequestId":"r"}'}`: `request_id: "h" broadcast {name: "s"}`,
		`publish {name: "m" time_to_live: 9223372036854775807}`:                        `publish {name: "m" time_to_live: 3153600000000}`,
		`fail_job {job_key: 1 retries: -1}`:                                            `fail_job {job_key: 1}`,
		`get_journal {instance_key: 1 limit: 4294967295}`:                              `get_journal {instance_key: 1 limit: 10000}`,

		`activate_jobs {type: "t" timeout: 9223372036854775807 max_jobs: 2147483647 request_timeout: 9223372036854775807}`: `
		 activate_jobs {type: "t" timeout: 3153600000000 max_jobs: 1024 request_timeout: 60000}`,
	} {
		_, passed := submit(t, parse(t, text))
		require.True(t, proto.Equal(parse(t, want), passed), "%s became %v", text, passed)
	}
}

func TestSizeLimitsAreExact(t *testing.T) {
	signal := func(size int) *api.Request {
		doc := `{"a":"` + strings.Repeat("x", size-len(`{"a":""}`)) + `"}`
		return &api.Request{Op: &api.Request_Broadcast{Broadcast: &api.Broadcast{Name: "s", Variables: []byte(doc)}}}
	}
	deployment := func(size int) *api.Request {
		files := []*api.Resource{{Name: "a", Content: make([]byte, size-1)}, {Name: "b", Content: []byte{0}}}
		return &api.Request{Op: &api.Request_Deploy{Deploy: &api.Deploy{Resources: files}}}
	}
	for limit, build := range map[int]func(int) *api.Request{api.DefaultRequestVariables: signal, api.MaxDeployment: deployment} {
		_, passed := submit(t, build(limit))
		require.NotNil(t, passed)
		requireRefused(t, build(limit+1), api.Code_TOO_LARGE, "the limit is")
	}
}

func TestUnknownFieldsCannotSmuggleBulk(t *testing.T) {
	req := parse(t, `cancel {instance_key: 1}`)
	field := protowire.AppendTag(nil, protowire.Number(math.MaxInt8), protowire.BytesType)
	req.GetCancel().ProtoReflect().SetUnknown(protowire.AppendBytes(field, make([]byte, 2<<20)))
	requireRefused(t, req, api.Code_TOO_LARGE, "send less")
}

func TestErrorMessagesAreCutBetweenCharacters(t *testing.T) {
	req := parse(t, `fail_job {job_key: 1}`)
	req.GetFailJob().ErrorMessage = "\xff" + strings.Repeat("€", gateway.MaxErrorMessage)
	_, passed := submit(t, req)
	require.Equal(t, "\uFFFD"+strings.Repeat("€", gateway.MaxErrorMessage/3-2)+"…", passed.GetFailJob().ErrorMessage)
}
