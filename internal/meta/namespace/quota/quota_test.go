package quota

import "testing"

func FuzzAccounts(f *testing.F) {
	f.Add((&Account{Usage: Usage{1, 2, 3, 4, 5}, MaxBytes: 1 << 50, Soft: Soft{5, 6, 7, 8, 9}, Trash: true, Retention: 1e12}).encode())
	f.Fuzz(func(t *testing.T, value []byte) {
		if a, err := decode(value); err == nil {
			if again, err := decode(a.encode()); err != nil || again != a {
				t.Errorf("%+v was stored and came back as %+v, %v", a, again, err)
			}
		}
	})
}
