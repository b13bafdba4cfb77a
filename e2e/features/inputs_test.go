package features

import (
	"fmt"
	"strings"
)

// inputs are variables of three shapes: 300 bytes, 450 KB in one list, and 120 KB in 5,000 variables.
var inputs = []struct {
	name      string
	variables []byte
}{
	{"small", order(2)},
	{"large", order(3000)},
	{"wide", []byte("{" + joined(5000, ",", func(i int) string { return fmt.Sprintf(`"sensor%05d":%d.25`, i*7919%5000, i*31) }) + "}")},
}

var small = inputs[0].variables

func order(lines int) []byte {
	return fmt.Appendf(nil, `{"customer":"Søren \"Bo\" Ødegård","lines":[%s]}`, joined(lines, ",", func(i int) string {
		return fmt.Sprintf(`{"sku":"K-%06d","title":"Größe %d\n(日本製)","price":%d.%02d,"quantity":%d,"gift":%t,"box":{"mm":[%d,40,12],"bin":null},"tags":["a","sale"]}`,
			i*7919%999983, i%54, i%300, i%97, 1+i%5, i%7 == 0, 100+i%400)
	}))
}

func joined(count int, separator string, item func(int) string) string {
	items := make([]string, count)
	for i := range items {
		items[i] = item(i)
	}
	return strings.Join(items, separator)
}

// tariff is a decision table of which only the last rule matches tariffQuestion.
func tariff(id, policy string, rules int) string {
	return id + ": " + policy + "\nzone | weight | code => fee\n" + joined(rules, "\n", func(i int) string {
		i = rules - 1 - i
		return fmt.Sprintf(`"Z%d", "Y%[1]d" | [%d..%d[ | not("X%d") => %d.5`, i%50, i/50, i/50+1, i, i)
	})
}

var tariffQuestion = []byte(`{"zone":"Z0","weight":0.5,"code":"A"}`)
