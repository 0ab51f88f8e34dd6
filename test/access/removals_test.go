package access

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

// adasWorld returns a new world, and Ada's two ways into it.
func adasWorld(t *testing.T) (*world, *visitor, *client.Client) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	return w, w.visit(t, gridtest.North, "ada"), w.ClientOf("ada", gridtest.North)
}

// makes takes paths: directories if they end in a slash, and otherwise files that hold their own paths.
func (v *visitor) makes(paths ...string) {
	v.Helper()
	for _, p := range paths {
		if strings.HasSuffix(p, "/") {
			v.want(201, "MKCOL "+p, "")
		} else {
			v.want(201, "PUT "+p, p)
		}
	}
}

func TestW1WhateverWebDAVReplacesCanBeRestored(t *testing.T) {
	_, ada, files := adasWorld(t)
	ada.makes("/a/", "/a/f", "/b/", "/b/f", "/c", "/d", "/e", "/note", "/memo")
	ada.want(204, "COPY /note", "", "Destination: /a/")
	ada.want(204, "COPY /note", "", "Destination: /c")
	ada.want(204, "MOVE /note", "", "Destination: /b/")
	ada.want(204, "MOVE /memo", "", "Destination: /d")
	ada.want(204, "PUT /e", "new")
	var kept []string
	for deleted, err := range files.Trash(t.Context(), "/") {
		if succeed(t, err); !deleted.Mode.IsDir() {
			back := fmt.Sprint("/back", len(kept))
			_, err := files.Restore(t.Context(), deleted.Path, client.RestoreOptions{To: back})
			succeed(t, err)
			kept = append(kept, ada.want(200, "GET "+back, "").body)
		}
	}
	slices.Sort(kept)
	equal(t, "what came back", strings.Join(kept, " "), "/a/f /b/f /c /d /e")
}

func TestW2ACopyHasFilesOfItsOwnForLinksThatLeadOut(t *testing.T) {
	_, ada, files := adasWorld(t)
	ctx := t.Context()
	ada.makes("/data/", "/data/f", "/picked/", "/picked/own", "/old/")
	succeed(t, errors.Join(files.Symlink(ctx, "../data/f", "/picked/f"), files.Symlink(ctx, "own", "/picked/inner")))
	ada.want(201, "COPY /picked", "", "Destination: /old/picked")
	ada.holds("/old/picked/f", "/data/f")
	ada.want(201, "COPY /picked", "", "Destination: /work")
	ada.want(204, "PUT /work/f", "edited")
	ada.want(204, "PUT /work/inner", "edited")
	ada.holds("/work/own", "edited")
	ada.holds("/picked/f", "/data/f")
	ada.holds("/picked/inner", "/picked/own")

	ada.want(403, "MOVE /picked", "", "Destination: /data")
	ada.want(403, "MOVE /picked/f", "", "Destination: /old/picked/g")
	ada.want(204, "COPY /picked", "", "Destination: /data")
	ada.holds("/data/f", "/data/f")

	succeed(t, files.Symlink(ctx, "..", "/picked/up"))
	ada.want(403, "COPY /picked", "", "Destination: /endless")
	ada.want(404, "HEAD /endless", "")
}

func TestA24ACopyDoesNotOpenAFileToItsMakersGroup(t *testing.T) {
	w, ada, files := adasWorld(t)
	ada.makes("/reviews", "/open")
	succeed(t, errors.Join(files.Chmod(t.Context(), "/reviews", 0o640), w.Client(gridtest.North).Chown(t.Context(), "/reviews", -1, 4242)))
	for to, status := range map[string]int{"/copy": 201, "/open": 204} {
		ada.want(status, "COPY /reviews", "", "Destination: "+to)
		made, err := files.Stat(t.Context(), to)
		succeed(t, err)
		equal(t, "the mode of "+to+", which cannot have its source's group,", made.Mode(), 0o600)
	}
}

func TestW16AConditionOnALinkIsJudgedByWhatItShows(t *testing.T) {
	_, ada, files := adasWorld(t)
	ada.makes("/data")
	succeed(t, files.Symlink(t.Context(), "data", "/link"))
	shown := ada.want(200, "GET /link", "").Header.Get("ETag")
	ada.want(412, "DELETE /link", "", "If-None-Match: "+shown)
	ada.want(201, "MOVE /link", "", "Destination: /moved", "If-Match: "+shown)
	ada.want(204, "DELETE /moved", "", "If-Match: "+shown)
	ada.holds("/data", "/data")
}

func TestW22AProjectWithSnapshotsIsRefusedBeforeAnythingGoes(t *testing.T) {
	w, ada, _ := adasWorld(t)
	ada.makes("/lab/", "/lab/a", "/lab/lhc/", "/lab/lhc/f", "/note")
	admin := w.Client(gridtest.North)
	succeed(t, errors.Join(admin.SetTrash(t.Context(), "/lab/lhc", time.Hour), admin.CreateSnapshot(t.Context(), "/lab/lhc", "monday", 0)))
	ada.want(409, "DELETE /lab/lhc", "")
	ada.want(409, "DELETE /lab", "")
	ada.want(409, "COPY /note", "", "Destination: /lab/lhc")
	ada.holds("/lab/a", "/lab/a")
	ada.holds("/lab/lhc/f", "/lab/lhc/f")
}

func TestW6ADigestInATrailerIsChecked(t *testing.T) {
	_, ada, _ := adasWorld(t)
	sum := sha256.Sum256([]byte("good"))
	put := func(body string) int {
		r, err := http.NewRequestWithContext(t.Context(), http.MethodPut, ada.url+"/f", io.MultiReader(strings.NewReader(body)))
		succeed(t, err)
		r.Trailer = http.Header{"Repr-Digest": {"sha-256=:" + base64.StdEncoding.EncodeToString(sum[:]) + ":"}}
		answer, err := ada.http.Do(r)
		succeed(t, err)
		succeed(t, answer.Body.Close())
		return answer.StatusCode
	}
	equal(t, "the status of a good body", put("good"), 201)
	equal(t, "the status of a damaged one", put("damaged"), 400)
	ada.holds("/f", "good")
}

func TestW15APullSavesNothingEncodedOrDamaged(t *testing.T) {
	w, _, _ := adasWorld(t)
	source := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		maps.Copy(w.Header(), map[string]http.Header{
			"/encoded": {"Content-Encoding": {"gzip"}},
			"/damaged": {"Digest": {"adler32=00000001"}, "Oc-Checksum": {"SHA3-256:00"}},
			"/good":    {"Oc-Checksum": {"SHA3-256:00"}},
		}[r.URL.Path])
		_, _ = io.WriteString(w, "bytes") // the pull's outcome shows a failure
	}))
	defer source.Close()
	w.allowCopies(t, source)
	ada := w.visit(t, gridtest.North, "ada")
	for name, status := range map[string]int{"/encoded": 404, "/damaged": 404, "/good": 200} {
		ada.want(202, "COPY "+name, "", "Source: "+source.URL+name)
		ada.want(status, "GET "+name, "")
	}
}

func TestW8EveryActionThatReadsIsFlaggedAtACutOffSite(t *testing.T) {
	w, _, _ := adasWorld(t)
	south := w.visit(t, gridtest.South, "ada")
	south.makes("/lhc/", "/lhc/f")
	succeed(t, w.Client(gridtest.North).SetTrash(t.Context(), "/lhc", time.Hour))
	w.cutOffSouthmere(south, "/lhc/f")
	for _, request := range []string{"GET /lhc?do=snapshots", "GET /?do=snapshots", "GET /lhc/f?do=links", "POST /lhc?do=describe", "GET /lhc/f?do=versions"} {
		equal(t, request+"'s flag", south.want(200, request, `["f"]`).Header.Get("Twinfs-Stale"), "1")
		south.want(503, request, `["f"]`, "Twinfs-Stale: refuse")
	}
}

// cutOffSouthmere returns once its gateway has given a visitor a file flagged.
func (w *world) cutOffSouthmere(south *visitor, file string) {
	w.Cut(gridtest.North, gridtest.South)
	w.WaitFor("one site to go on", isSingleSite)
	south.awaitsFlag("GET "+file, "1")
}

func (v *visitor) awaitsFlag(request, flag string) {
	gridtest.Eventually(v.T, "the flag "+flag, func() error {
		r, err := v.try(request, nil)
		if err == nil && (r.StatusCode != http.StatusOK || r.Header.Get("Twinfs-Stale") != flag) {
			return errors.New(r.Status)
		}
		return err
	})
}

func TestW9OnlyAllOfAFileLiftsTheGuardOnItsDeletion(t *testing.T) {
	w, north, _ := adasWorld(t)
	south := w.visit(t, gridtest.South, "ada")
	south.makes("/f", "/probe")
	w.cutOffSouthmere(south, "/f")
	north.want(204, "PUT /f", "newer")
	w.Heal()
	w.WaitHealthy()
	south.awaitsFlag("GET /probe", "0")
	south.want(412, "GET /f", "", `If-Match: "other"`)
	south.want(412, "DELETE /f", "")
	south.want(206, "GET /f", "", "Range: bytes=0-0")
	south.want(412, "DELETE /f", "")
	south.want(206, "GET /f", "", "Range: bytes=1-")
	south.want(204, "DELETE /f", "")
}

func TestX3078OverwritesPushNoDeletedFileOutOfTheSafetyNet(t *testing.T) {
	w, ada, files := adasWorld(t)
	uid, _ := files.IDs()
	const limit = 1 << 20
	succeed(t, w.Client(gridtest.North).LimitUser(t.Context(), uint32(uid), client.Limits{Bytes: new(int64(limit))}))
	ada.makes("/thesis", "/busy")
	ada.want(204, "DELETE /thesis", "")
	for range 20 {
		ada.want(204, "PUT /busy", strings.Repeat("x", limit/10))
	}
	gridtest.Eventually(t, "the net to shrink", func() error {
		quotas, err := files.Quotas(t.Context())
		if slices.ContainsFunc(quotas, func(q client.Quota) bool { return q.SafetyNetBytes > limit }) {
			return errors.New("it is over the limit")
		}
		return err
	})
	_, err := files.Restore(t.Context(), "/thesis", client.RestoreOptions{})
	succeed(t, err)
	ada.holds("/thesis", "/thesis")
}

func TestX3080ACopyTakesNoFileFromItsOwner(t *testing.T) {
	w, ada, files := adasWorld(t)
	ada.makes("/closed", "/his")
	admin := w.Client(gridtest.North)
	succeed(t, errors.Join(files.Chmod(t.Context(), "/closed", 0o640), admin.Chmod(t.Context(), "/his", 0o666), admin.Chown(t.Context(), "/his", 4242, 4242), admin.Chmod(t.Context(), "/", 0o777)))
	ada.want(403, "COPY /closed", "", "Destination: /his")
	ada.holds("/his", "/his")
}

func TestX3081ALinkThatLeavesATreeAndComesBackIsCopied(t *testing.T) {
	w, ada, files := adasWorld(t)
	ada.makes("/tree/", "/tree/sub/", "/tree/sub/f")
	succeed(t, errors.Join(files.Symlink(t.Context(), "../tree/sub", "/tree/back"), files.Symlink(t.Context(), "/shut/f", "/tree/hidden")))
	succeed(t, w.Client(gridtest.North).Mkdir(t.Context(), "/shut", 0o700))
	ada.want(201, "COPY /tree", "", "Destination: /copy")
	ada.want(204, "PUT /copy/sub/f", "edited")
	ada.holds("/copy/back/f", "edited")
}

func TestX3082ARestoreGivesTheLastFileAndNotTheOneThatItReplaced(t *testing.T) {
	_, ada, files := adasWorld(t)
	ada.makes("/f")
	ada.want(204, "PUT /f", "new")
	succeed(t, files.Remove(t.Context(), "/f"))
	_, err := files.Restore(t.Context(), "/f", client.RestoreOptions{})
	succeed(t, err)
	ada.holds("/f", "new")
}

func TestX3493ALinkDoesNotReplaceOneThatItLeadsThrough(t *testing.T) {
	_, ada, files := adasWorld(t)
	ada.makes("/lib/", "/lib/z.1.3")
	for link, text := range map[string]string{"/lib/z.1": "z.1.3", "/lib/z": "z.1", "/latest": "/lib", "/far": "./latest/../lib/z.1.3", "/near": "/lib/z.1.3"} {
		succeed(t, files.Symlink(t.Context(), text, link))
	}
	ada.want(403, "MOVE /lib/z", "", "Destination: /lib/z.1")
	ada.want(403, "MOVE /far", "", "Destination: /latest")
	ada.want(204, "MOVE /near", "", "Destination: /lib/z.1")
	ada.holds("/lib/z", "/lib/z.1.3")
}

func TestX3494WhatALinkBringsFromAClosedDirectoryStaysPrivate(t *testing.T) {
	_, ada, files := adasWorld(t)
	ctx := t.Context()
	ada.makes("/home/", "/home/study/", "/home/study/f", "/open/", "/open/f", "/run/")
	succeed(t, errors.Join(files.Chmod(ctx, "/home", 0o700), files.Symlink(ctx, "../home/study/f", "/run/closed"), files.Symlink(ctx, "../open/f", "/run/open")))
	ada.want(201, "COPY /run", "", "Destination: /copy")
	ada.want(201, "COPY /run/closed", "", "Destination: /single")
	ada.want(201, "COPY /run/closed", "", "Destination: /home/beside")
	for p, want := range map[string]bool{"/copy/closed": false, "/copy/open": true, "/single": false, "/home/beside": true} {
		made, err := files.Lstat(ctx, p)
		succeed(t, err)
		equal(t, "that others may read "+p, made.Mode()&0o044 != 0, want)
	}
}

func TestW2ALinkThatIsTooDeepToCheckReplacesNothing(t *testing.T) {
	_, ada, files := adasWorld(t)
	ada.makes("/data/", "/data/f")
	deepest := "/picked" + strings.Repeat("/d", 64)
	succeed(t, errors.Join(files.MkdirAll(t.Context(), deepest, 0o755), files.Symlink(t.Context(), "/data/f", deepest+"/f")))
	ada.want(403, "MOVE /picked", "", "Destination: /data")
	ada.holds("/data/f", "/data/f")
}
