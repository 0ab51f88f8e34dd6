package layout

import (
	"cmp"
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
)

var update = flag.Bool("update", false, "write the references in docs/ from the code")

const regenerate = "`go test ./test/layout -update`"

func TestTheReferencesAreCurrent(t *testing.T) {
	for name, want := range map[string]string{"docs/configuration.md": configurationReference(t), "docs/metrics.md": metricsReference(t)} {
		if *update {
			if err := os.WriteFile("../../"+name, []byte(want), 0o644); err != nil {
				t.Fatal(err)
			}
		} else if read(t, name) != want {
			t.Errorf("%s does not match the code; run %s and commit it", name, regenerate)
		}
	}
}

// inspect visits the syntax of every file that is not a test, and whose name and text are wanted.
func inspect(t *testing.T, wanted func(name, text string) bool, visit func(name string, n ast.Node)) {
	all := files(t, ".go")
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if strings.HasSuffix(name, "_test.go") || !wanted(name, all[name]) {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, all[name], parser.ParseComments)
		if err != nil {
			t.Fatal(err)
		}
		for n := range ast.Preorder(file) {
			visit(name, n)
		}
	}
}

// literal returns the value of a string literal, and "" for anything else.
func literal(e ast.Expr) string {
	if lit, ok := e.(*ast.BasicLit); ok {
		text, _ := strconv.Unquote(lit.Value)
		return text
	}
	return ""
}

const configurationHeading = `# cluster.toml

Every machine of a grid reads the same file. ` + "`twinfs init`" + ` writes it, and [deployment.md](deployment.md) says what to do with it.
Relative paths start at the file's folder. An unknown key is an error. A time is written like "30s", "10min" or "14d", and a size like 4096 or "512MiB".

This page is made from the comments in [the code](../internal/base/config), by ` + regenerate + ".\n"

func configurationReference(t *testing.T) string {
	structs := map[string]*ast.StructType{}
	inspect(t, func(name, _ string) bool { return strings.HasPrefix(name, "internal/base/config/") }, func(_ string, n ast.Node) {
		if spec, ok := n.(*ast.TypeSpec); ok {
			structs[spec.Name.Name], _ = spec.Type.(*ast.StructType)
		}
	})
	page := configurationHeading
	for _, table := range [][2]string{
		{"At the top", "document"}, {"`[[node]]`", "Node"}, {"`[[gateway]]`", "Gateway"}, {"`[[issuer]]`", "Issuer"}, {"`[tuning]`", "Tuning"},
	} {
		page += "\n## " + table[0] + "\n\n| key | if left out | meaning |\n|---|---|---|\n" + keyRows(t, structs[table[1]].Fields.List)
	}
	return page
}

// keyRows describes a table's keys by their fields' comments, in which it calls each field by its key.
func keyRows(t *testing.T, fields []*ast.Field) (rows string) {
	keys := map[string]string{}
	tagOf := func(field *ast.Field) reflect.StructTag { return reflect.StructTag(literal(field.Tag)) }
	for _, field := range fields {
		key, _, _ := strings.Cut(cmp.Or(tagOf(field).Get("toml"), tagOf(field).Get("key")), ",")
		keys[field.Names[0].Name] = "`" + key + "`"
	}
	for _, field := range fields {
		name, absent := field.Names[0].Name, "required"
		if tagOf(field).Get("key") != "" {
			absent = tuningDefault(name)
		} else if strings.HasSuffix(tagOf(field).Get("toml"), ",omitempty") {
			absent = "optional"
		}
		meaning := strings.Join(strings.Fields(field.Doc.Text()+field.Comment.Text()), " ")
		if meaning == "" {
			t.Errorf("the configuration's field %s needs a comment", name)
			continue
		}
		meaning = strings.TrimPrefix(strings.TrimPrefix(meaning, name+" is "), name+" ")
		meaning = regexp.MustCompile(`\w+`).ReplaceAllStringFunc(meaning, func(word string) string { return cmp.Or(keys[word], word) })
		rows += fmt.Sprintf("| %s | %s | %s%s. |\n", keys[name], absent, strings.ToUpper(meaning[:1]), strings.TrimSuffix(meaning[1:], "."))
	}
	return rows
}

func tuningDefault(field string) string {
	value := reflect.ValueOf(config.DefaultTuning()).FieldByName(field).Interface()
	switch v := value.(type) {
	case time.Duration:
		return `"` + strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(v.String()) + `"`
	case int64:
		for i, unit := range []string{"GiB", "MiB", "KiB"} {
			if size := int64(1) << (30 - 10*i); v > 0 && v%size == 0 {
				return fmt.Sprintf(`"%d%s"`, v/size, unit)
			}
		}
	}
	return fmt.Sprint(value)
}

const metricsHeading = `# Metrics

Every metric that twinfs serves at ` + "`/metrics`" + `, beside the usual ` + "`go_` and `process_`" + ` ones. [monitoring.md](monitoring.md) says how to turn
them on, and which to look at first.

This page is made from the metrics' definitions in the code, by ` + regenerate + ".\n"

// servedBy says which processes serve the metrics that are defined under a folder. The first match counts.
var servedBy = [][2]string{
	{"internal/meta/", "Metadata servers"}, {"internal/store/", "Stores"}, {"internal/cluster/witness/", "The witness"},
	{"internal/access/mount/", "Mounts"}, {"internal/access/gateway/", "Gateways"}, {"internal/client/", "Mounts and gateways"},
	{"internal/admin/", "The console"}, {"internal/testing/lab/", "The console of `twinfs up`"}, {"", "Any node"},
}

type metric struct {
	name, kind, help string
	labels           []string
}

func metricsReference(t *testing.T) string {
	rows := make([][]string, len(servedBy))
	defines := func(name, text string) bool {
		return strings.Contains(text, `"twinfs_`) && (!strings.HasPrefix(name, "internal/testing/") || strings.HasPrefix(name, "internal/testing/lab/"))
	}
	inspect(t, defines, func(name string, n ast.Node) {
		if m := metricIn(n); strings.HasPrefix(m.name, "twinfs_") {
			i := slices.IndexFunc(servedBy, func(s [2]string) bool { return strings.HasPrefix(name, s[0]) })
			rows[i] = append(rows[i], fmt.Sprintf("| `%s` | %s | %s | %s |\n", m.name, m.kind, strings.Join(m.labels, ", "), m.help))
		}
	})
	page := metricsHeading
	for i, group := range servedBy {
		slices.Sort(rows[i])
		page += "\n## " + group[1] + "\n\n| name | type | labels | meaning |\n|---|---|---|---|\n" + strings.Join(slices.Compact(rows[i]), "")
	}
	return page
}

// metricIn returns the metric that a call defines, either on a monitor.Sheet or with Prometheus's options.
func metricIn(n ast.Node) (m metric) {
	call, ok := n.(*ast.CallExpr)
	if !ok || len(call.Args) == 0 {
		return m
	}
	method, ok := call.Fun.(*ast.SelectorExpr)
	if !ok {
		return m
	}
	if kind := map[string]string{"Gauge": "gauge", "Flag": "gauge", "Counter": "counter"}[method.Sel.Name]; kind != "" && len(call.Args) >= 3 {
		m = metric{name: literal(call.Args[0]), kind: kind, help: literal(call.Args[1])}
		for pair := range slices.Chunk(call.Args[3:], 2) {
			m.labels = append(m.labels, literal(pair[0]))
		}
		return m
	}
	options, ok := call.Args[0].(*ast.CompositeLit)
	if !ok {
		return m
	}
	m.kind = strings.ToLower(regexp.MustCompile(`Counter|Gauge|Histogram`).FindString(method.Sel.Name))
	for n := range ast.Preorder(options) {
		if pair, ok := n.(*ast.KeyValueExpr); ok {
			switch key := fmt.Sprint(pair.Key); {
			case key == "Name":
				m.name = literal(pair.Value)
			case key == "Help":
				m.help = literal(pair.Value)
			case literal(pair.Key) != "": // one of ConstLabels
				m.labels = append(m.labels, literal(pair.Key))
			}
		}
	}
	if labels, ok := call.Args[len(call.Args)-1].(*ast.CompositeLit); ok && labels != options {
		for _, label := range labels.Elts {
			m.labels = append(m.labels, literal(label))
		}
	}
	return m
}
