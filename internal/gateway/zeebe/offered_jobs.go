package zeebe

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/millrace-io/millrace/internal/gateway/camunda"
	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// These are the numbers of Jobs.jobs and Job.variables.
const jobsField, variablesField = 1, 13

// An offeredJob is encoded like a zeebepb.Job, with its variables unpacked straight into the message.
type offeredJob struct {
	rest      *zeebepb.Job
	variables variables.Packed
	size      int
}

func offeredJobOf(j *api.Job) offeredJob {
	job := offeredJob{rest: jobOf(j), variables: j.Document()}
	if job.variables.Len() == 0 {
		job.variables = variables.Plain(camunda.Object(nil))
	}
	job.size = job.rest.SizeVT() + fieldSize(variablesField, job.variables.Len())
	return job
}

func fieldSize(number protowire.Number, length int) int {
	return protowire.SizeTag(number) + protowire.SizeBytes(length)
}

func appendFieldHead(b []byte, number protowire.Number, length int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(b, number, protowire.BytesType), uint64(length))
}

func (j offeredJob) SizeVT() int { return j.size }

// MarshalToSizedBufferVT fills the end of b.
func (j offeredJob) MarshalToSizedBufferVT(b []byte) (int, error) {
	b = b[len(b)-j.size:]
	from := j.size - fieldSize(variablesField, j.variables.Len())
	j.variables.AppendJSON(appendFieldHead(b[:from], variablesField, j.variables.Len()))
	_, err := j.rest.MarshalToSizedBufferVT(b[:from])
	return j.size, err
}

// offeredJobs are encoded like zeebepb.Jobs.
type offeredJobs []offeredJob

func (jobs offeredJobs) SizeVT() (size int) {
	for _, job := range jobs {
		size += fieldSize(jobsField, job.size)
	}
	return size
}

// MarshalToSizedBufferVT fills the end of b.
func (jobs offeredJobs) MarshalToSizedBufferVT(b []byte) (int, error) {
	end := len(b)
	for _, job := range slices.Backward(jobs) {
		if _, err := job.MarshalToSizedBufferVT(b[:end]); err != nil {
			return 0, err
		}
		end -= fieldSize(jobsField, job.size)
		appendFieldHead(b[:end], jobsField, job.size)
	}
	return len(b) - end, nil
}
