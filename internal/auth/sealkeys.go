package auth

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"strconv"
)

// The seal key is changed with the grid running, in three steps. Every metadata server and store must have taken
// one step before any takes the next, or it would refuse the others' seals:
//
//	stage   seals with   also accepts
//	0       key 1
//	1       key 1        key 2          add
//	2       key 2        key 1          use
//	3       key 2                       drop
//	4       key 2        key 3          and so on
//
// A server's certificate has its stage, so that whoever connects can see which the server has reached.

// A SealStage counts the steps that have been taken since the grid was made.
type SealStage uint32

// SealSteps names the steps, in their order.
var SealSteps = [...]string{"add", "use", "drop"}

// Next returns the name of the step that follows the stage.
func (s SealStage) Next() string { return SealSteps[s%3] }

func (s SealStage) String() string {
	old := s/3 + 1
	switch s % 3 {
	case 1:
		return fmt.Sprintf("seals with key %d, and also accepts key %d", old, old+1)
	case 2:
		return fmt.Sprintf("seals with key %d, and also accepts key %d", old+1, old)
	}
	return fmt.Sprintf("has only key %d", old)
}

// sealKeys are the keys of one stage.
type sealKeys struct {
	stage SealStage
	keys  [][]byte // the first is the one in use
}

func newSealKey() []byte {
	key := make([]byte, sealKeyLength)
	rand.Read(key)
	return key
}

func (k sealKeys) next() sealKeys {
	switch k.stage % 3 {
	case 0:
		return sealKeys{k.stage + 1, [][]byte{k.keys[0], newSealKey()}}
	case 1:
		return sealKeys{k.stage + 1, [][]byte{k.keys[1], k.keys[0]}}
	}
	return sealKeys{k.stage + 1, k.keys[:1]}
}

// encode returns the stage, the keys and a SHA-256 of both.
func (k sealKeys) encode() []byte {
	body := append(binary.BigEndian.AppendUint32(nil, uint32(k.stage)), bytes.Join(k.keys, nil)...)
	sum := sha256.Sum256(body)
	return append(body, sum[:]...)
}

func decodeSealKeys(data []byte) (k sealKeys, ok bool) {
	if len(data) < 4 {
		return k, false
	}
	k.stage = SealStage(binary.BigEndian.Uint32(data))
	rest := data[4:]
	for range 1 + min(k.stage%3, 1) {
		if len(rest) < sealKeyLength {
			return k, false
		}
		k.keys, rest = append(k.keys, rest[:sealKeyLength]), rest[sealKeyLength:]
	}
	return k, bytes.Equal(k.encode(), data)
}

// SealStage returns the stage of the credentials that the authority now issues.
func (a *Authority) SealStage() SealStage { return a.bundle.seal.stage }

// TakeSealStep moves the authority to the next stage, in memory.
func (a *Authority) TakeSealStep() { a.bundle.seal = a.bundle.seal.next() }

func sealStageIn(cert *x509.Certificate) SealStage {
	stage, _ := strconv.ParseUint(first(cert.Subject.PostalCode), 10, 32)
	return SealStage(stage)
}

// ShareASeal reports whether two holders accept each other's seals, or one of them has no use for any.
func ShareASeal(a, b Identity) bool {
	return !a.Role.seals() || !b.Role.seals() || max(a.SealStage, b.SealStage)-min(a.SealStage, b.SealStage) <= 1
}
