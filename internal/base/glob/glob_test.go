package glob

import "testing"

func TestT5APatternIsReadAsTheShellWouldOrRefused(t *testing.T) {
	for pattern, want := range map[string]string{ // nothing is wanted of those that are refused
		"*.h5": "*.h5", "[!a]": "[^a]", `\[!a]`: `\[!a]`, "[a[!]": "[a[!]", "[:a]": "[:a]", "[a][.]": "[a][.]",
		"[[:digit:]]": "", "x[!a[:alpha:]]": "", "[[=a=]]": "", "[[.a.]]": "", "[]a]": "", "a*[": "", `a\`: "",
	} {
		if got, err := Translate(pattern); (err != nil) != (want == "") || err == nil && got != want {
			t.Errorf("%q gives %q, %v; want %q", pattern, got, err, want)
		}
	}
}
