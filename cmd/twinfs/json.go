package main

import (
	"bytes"
	"encoding/json"
	"io"
	"reflect"
	"strings"
	"unicode/utf8"
)

// writeJSON prints a value on one line. JSON cannot carry a name that is not UTF-8, so beside
// any such field it puts another, such as path_base64, with the exact bytes.
func writeJSON(w io.Writer, value any) error {
	var line bytes.Buffer
	if err := encodeJSON(&line, value); err != nil {
		return err
	}
	if !bytes.Contains(line.Bytes(), []byte(`\ufffd`)) { // which the encoder writes for each bad byte
		_, err := line.WriteTo(w)
		return err
	}
	var decoded any
	decoder := json.NewDecoder(&line)
	decoder.UseNumber()
	if err := decoder.Decode(&decoded); err != nil {
		return err
	}
	addExact(decoded, reflect.ValueOf(value))
	return encodeJSON(w, decoded)
}

func encodeJSON(w io.Writer, value any) error {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// addExact adds those fields to what a value's JSON decodes to.
func addExact(decoded any, value reflect.Value) {
	value = concrete(value)
	switch decoded := decoded.(type) {
	case []any:
		for i := 0; value.Kind() == reflect.Slice && i < min(len(decoded), value.Len()); i++ {
			addExact(decoded[i], value.Index(i))
		}
	case map[string]any:
		for name, field := range fieldsOf(value) {
			if field = concrete(field); decoded[name] != nil && field.Kind() == reflect.String && !utf8.ValidString(field.String()) {
				decoded[name+"_base64"] = []byte(field.String())
			}
			addExact(decoded[name], field)
		}
	}
}

// fieldsOf returns the members of a struct or a map, by their names in JSON.
func fieldsOf(value reflect.Value) map[string]reflect.Value {
	fields := map[string]reflect.Value{}
	if value.Kind() == reflect.Map {
		for key, member := range value.Seq2() {
			fields[key.String()] = member
		}
	} else if value.Kind() == reflect.Struct {
		for _, f := range reflect.VisibleFields(value.Type()) {
			name, _, _ := strings.Cut(f.Tag.Get("json"), ",")
			fields[name], _ = value.FieldByIndexErr(f.Index) // one behind a nil pointer is not in the JSON either
		}
	}
	return fields
}

func concrete(value reflect.Value) reflect.Value {
	for value.Kind() == reflect.Pointer || value.Kind() == reflect.Interface {
		value = value.Elem()
	}
	return value
}
