package spread

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// trouble is set in a copy of this program whose samples are spread, and says what goes wrong in it.
var trouble, isCopy = os.LookupEnv("SPREAD_SAMPLE")

func TestMain(m *testing.M) {
	if !isCopy {
		os.Exit(m.Run())
	}
	plan := Plan{Longest: []string{"TestSampleTrouble"}, Parts: []Parts{{"TestSampleInParts", 7}}}
	if trouble == "misspelling" {
		plan.Longest = []string{"TestGone"}
	}
	os.Exit(Main(m, plan))
}

func TestSampleTrouble(t *testing.T) {
	switch trouble {
	case "failure":
		t.Error("the reason")
	case "panic":
		panic("the reason")
	}
}

func TestSampleInParts(t *testing.T) {
	counts := map[string]int{}
	for _, letter := range Share(strings.Split("abcde", "")) {
		t.Log("case", letter)
		counts["letters"]++
	}
	if sums, whole := Total(t, counts); whole {
		t.Log("sum", sums["letters"])
	}
}

func TestEachCaseRunsOnceAndAnyTroubleFailsTheRun(t *testing.T) {
	if isCopy {
		return
	}
	for trouble, reason := range map[string]string{"none": "", "failure": "the reason", "panic": "the reason", "misspelling": "TestGone"} {
		for _, cores := range []int{1, 3} {
			t.Run(fmt.Sprint(trouble, "/", cores), func(t *testing.T) {
				samples := exec.Command(os.Args[0], "-test.v")
				samples.Env = append(os.Environ(), "SPREAD_SAMPLE="+trouble, fmt.Sprint("GOMAXPROCS=", cores))
				printed, err := samples.CombinedOutput()
				output := string(printed)
				require.Equal(t, trouble == "none", err == nil, output)
				require.Contains(t, output, reason)
				if trouble != "misspelling" {
					cases := regexp.MustCompile(`case \w`).FindAllString(output, -1)
					require.ElementsMatch(t, []string{"case a", "case b", "case c", "case d", "case e"}, cases)
					require.Contains(t, output, "sum 5")
				}
			})
		}
	}
}
