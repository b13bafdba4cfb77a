package guard

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/connector"
	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/model/variables"
)

func TestHostsAreMatchedWhole(t *testing.T) {
	hosts, err := ParseHosts([]string{"Carrier.example", "kafka.example:9092", "*.depots.example", "[::1]:80"})
	require.NoError(t, err)
	for address, allowed := range map[string]bool{
		"carrier.example:443": true, "CARRIER.example:80": true, "kafka.example:9092": true, "a.b.depots.example:1": true, "[::1]:80": true,
		"kafka.example:9093": false, "carrier.example.other.example:443": false, "notcarrier.example:443": false,
		"depots.example:443": false, "otherdepots.example:443": false, "[::1]:81": false, "carrier.example": false,
	} {
		require.Equal(t, allowed, hosts.Check(address) == nil, address)
	}
	require.Error(t, Hosts{}.Check("carrier.example:443"))
	for _, pattern := range []string{"", "*", "https://carrier.example", "carrier.example/api", "*carrier.example"} {
		_, err := ParseHosts([]string{pattern})
		require.Error(t, err, pattern)
	}
}

func TestSecretsComeFromTheirOwnVariablesAndFolderAlone(t *testing.T) {
	dir := t.TempDir()
	secrets := Secrets{Dir: filepath.Join(dir, "secrets")}
	require.NoError(t, os.Mkdir(secrets.Dir, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(secrets.Dir, "FILED"), []byte("{{secrets.SET}}\r\n"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "beside"), []byte("no"), 0o600))
	t.Setenv("SECRET_SET", "one")
	t.Setenv("OTHER", "no")
	text, err := secrets.Use().Fill("{{secrets.SET}} and {{ secrets.FILED }}")
	require.NoError(t, err)
	require.Equal(t, "one and {{secrets.SET}}", text)
	for _, name := range []string{"OTHER", "../beside", "..", ""} {
		_, err := secrets.Use().Fill("{{secrets." + name + "}}")
		require.Error(t, err, name)
	}
}

func TestASecretIsTheSameHoweverItsFileWasSaved(t *testing.T) {
	secrets := Secrets{Dir: t.TempDir()}
	t.Setenv("SECRET_SET", "aö\n")
	for _, content := range []string{"aö", "aö \n\t\n", "\uFEFFaö\r\n", "\xff\xfea\x00\xf6\x00\r\x00\n\x00"} {
		require.NoError(t, os.WriteFile(filepath.Join(secrets.Dir, "FILED"), []byte(content), 0o600))
		text, err := secrets.Use().Fill("{{secrets.FILED}} {{secrets.SET}}")
		require.NoError(t, err)
		require.Equal(t, "aö aö", text, "%q", content)
	}
}

func TestMaskingKeepsJSONValidAndShortValuesAlone(t *testing.T) {
	u := Secrets{}.Use()
	for _, secret := range []string{`pa"ss word`, "123456", "42"} {
		u.Hide(secret)
	}
	require.Equal(t, `{"a":"x *** ***","***":["***","42"]}`, string(u.MaskJSON([]byte(`{"a":"x p\u0061\"ss word pa%22ss+word","123456":[123456,"42"]}`), connector.Result{})))
	require.Equal(t, "*** ***", u.MaskText(`42 pa%22ss%20word`))
}

// filled evaluates an input as the engine does, with the variables before. It then fills it in as a connector does, with those after.
func filled(t *testing.T, source string, before, after map[string]any) (string, error) {
	e, err := feel.Compile(source)
	require.NoError(t, err)
	index := func(values map[string]any) variables.Index {
		doc, err := json.Marshal(values)
		require.NoError(t, err)
		return variables.IndexOf(doc)
	}
	value, _, err := e.Eval(index(before), time.Time{})
	require.NoError(t, err)
	job := index(after)
	job["input"], err = feel.AppendJSON(nil, value)
	require.NoError(t, err)
	var got struct{ Input json.RawMessage }
	err = Secrets{}.Use().Inputs(map[string]connector.Setting{"input": {Expression: e, Outline: e.Outline()}}, Job{Variables: job}, &got)
	return string(got.Input), err
}

func TestOnlyTheModelCanMentionASecret(t *testing.T) {
	t.Setenv("SECRET_A", "opened")
	data := map[string]any{"v": "{{secrets.A}}", "half": "A}}", "yes": true}
	for source, want := range map[string]string{
		`v`:                                  `"{{secrets.A}}"`,
		`"{{secrets.A}}" + v`:                `"opened{{secrets.A}}"`,
		`v + "{{secrets.A}}" + v`:            `"{{secrets.A}}opened{{secrets.A}}"`,
		`"{{secrets." + half`:                `"{{secrets.A}}"`,
		`"{{secrets.A}}" + missing`:          `null`,
		`if yes then v else "{{secrets.A}}"`: `"{{secrets.A}}"`,
		`if yes then {a: "{{secrets.A}}"} else {a: half}`:          `{"a":"opened"}`,
		`{z: v, a: "{{secrets.A}}", l: [v, "{{secrets.A}}", 1]}`:   `{"z":"{{secrets.A}}","a":"opened","l":["{{secrets.A}}","opened",1]}`,
		`{f: function(x) x, a: f(v) + "{{secrets.A}}" + f("!")}.a`: `"{{secrets.A}}{{secrets.A}}!"`,
	} {
		got, err := filled(t, source, data, data)
		require.NoError(t, err, source)
		require.Equal(t, want, got, source)
	}
	_, err := filled(t, `if yes then {a: "{{secrets.A}}"} else {a: v}`, map[string]any{"v": "{{secrets.A}}", "yes": false}, data)
	require.ErrorIs(t, err, errAmbiguous)
}

func TestDataComesThroughUnchangedWhateverItHolds(t *testing.T) {
	t.Setenv("SECRET_A", "opened")
	random := rand.New(rand.NewPCG(1, 2))
	words := []string{"", "/", "-", "{{secrets.A}}", "{{secrets.", "A}}", "/{{secrets.A}}/", "x"}
	word := func() string { return words[random.IntN(len(words))] + words[random.IntN(len(words))] }
	refused := 0
	for range 2000 {
		data := map[string]any{"a": word(), "b": word(), "c": word()}
		const source = `a + "/{{secrets.A}}/" + b + "-" + c`
		got, err := filled(t, source, data, data)
		require.NoError(t, err)
		require.Equal(t, `"`+data["a"].(string)+"/opened/"+data["b"].(string)+"-"+data["c"].(string)+`"`, got)

		got, err = filled(t, source, data, map[string]any{"a": "changed", "b": "changed", "c": "changed"})
		if err != nil {
			require.ErrorIs(t, err, errAmbiguous)
			refused++
			continue
		}
		require.Equal(t, 1, strings.Count(got, "opened"), got)
	}
	require.Less(t, refused, 2000)
}

func TestTheVariablesSayWhereTheFirstOfTwoEndsInAURL(t *testing.T) {
	bracket := func(pieces []Piece) (text string, _ error) {
		for _, p := range pieces {
			if text != "" && p.Text != "" {
				p.Text = "<" + p.Text + ">"
			}
			text += p.Text
		}
		return text, nil
	}
	for _, source := range []string{`base + id`, `base + "" + id`} {
		e, err := feel.Compile(source)
		require.NoError(t, err)
		trace := func(doc string) (string, error) {
			return Secrets{}.Use().Trace(e.Outline(), "http://h/p/../a", Job{Variables: variables.IndexOf([]byte(doc))}, bracket)
		}
		got, err := trace(`{"base":"http://h/p/","id":"../a"}`)
		require.NoError(t, err)
		require.Equal(t, "http://h/p/<../a>", got)
		_, err = trace(`{"base":"http://h/p/","id":"changed"}`)
		require.ErrorIs(t, err, errAmbiguous)
	}
}
