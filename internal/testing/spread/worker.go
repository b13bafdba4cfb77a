package spread

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/millrace-io/millrace/internal/platform/machine"
)

const (
	// folderVariable makes a process a worker, and names the folder in which the parts of a test meet.
	folderVariable = "SPREAD_FOLDER"
	// verdictMark ends a job's output, and is followed by its exit status.
	verdictMark = "spread: exit status "
)

// A worker is a copy of this process. It is started for its first job, and again if a job has ended it.
type worker struct {
	folder string
	memory int64

	process *exec.Cmd
	jobs    io.WriteCloser
	output  *bufio.Reader
}

func (w *worker) start() error {
	// The workers would overwrite each other's lists of the files that they read. Without the list, Go caches no result.
	args := slices.DeleteFunc(slices.Clone(os.Args[1:]), func(arg string) bool { return strings.HasPrefix(arg, "-test.testlogfile") })
	process := exec.Command(os.Args[0], args...)
	process.Env = append(os.Environ(), folderVariable+"="+w.folder, "GOMAXPROCS=1", fmt.Sprint("GOMEMLIMIT=", w.memory))
	jobs, inErr := process.StdinPipe()
	output, outErr := process.StdoutPipe()
	process.Stderr = process.Stdout
	if err := errors.Join(inErr, outErr, process.Start()); err != nil {
		return err
	}
	w.process = process
	w.jobs = jobs
	w.output = bufio.NewReader(output)
	return nil
}

func (w *worker) stop() error {
	process := w.process
	if process == nil {
		return nil
	}
	w.process = nil
	_ = w.jobs.Close()
	return process.Wait()
}

// do returns what the job has printed, and an error unless it has passed.
func (w *worker) do(j job) (string, error) {
	if w.process == nil {
		if err := w.start(); err != nil {
			return "", err
		}
	}
	_, _ = fmt.Fprintln(w.jobs, j.Test, j.Index, j.Count) // If the worker has died, its output ends.
	var output strings.Builder
	for {
		line, err := w.output.ReadString('\n')
		switch bare := strings.Trim(line, "\x16\n"); { // Under -json, Go marks its own lines.
		case err != nil:
			return output.String() + line, fmt.Errorf("its process has ended: %v", w.stop())
		case bare == verdictMark+"0":
			return output.String(), nil
		case strings.HasPrefix(bare, verdictMark):
			return output.String(), errors.New("failed")
		case bare != "PASS" && bare != "FAIL":
			output.WriteString(line)
		}
	}
}

// serve runs the jobs that the standard input names, until it ends.
func serve(m *testing.M) (status int) {
	machine.PreferHugePages(int(min(debug.SetMemoryLimit(-1), 4<<30)))
	for {
		if _, err := fmt.Scanln(&current.Test, &current.Index, &current.Count); err != nil {
			return 0
		}
		if err := flag.Set("test.run", "^"+current.Test+"$"); err != nil {
			panic(err)
		}
		fmt.Print(verdictMark, m.Run(), "\n")
	}
}
