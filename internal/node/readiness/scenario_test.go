package readiness_test

import (
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/portmere/coppice/internal/node/readiness"
	"github.com/portmere/coppice/test/require"
)

var eventTypes = []readiness.Event{
	readiness.Answered{}, readiness.Evidence{}, readiness.Delivered{}, readiness.Failed{}, readiness.RoundEnded{},
	readiness.Disconnected{}, readiness.PullEnded{}, readiness.DiskRolledBack{}, readiness.TimerExpired{},
	readiness.DepotReported{}, readiness.DepotsReported{}, readiness.Overridden{}, readiness.WitnessAnswered{}, readiness.WitnessUploaded{}, readiness.RollbackReported{}, readiness.PeerSeen{},
	readiness.UploadStarted{}, readiness.UploadEnded{}, readiness.SourceRevoked{},
}

// TestScenarios runs the files in testdata; -rewrite regenerates their output. The input of the
// command "step" has one event per line, as its type and Field=value pairs. The line Config starts
// a new machine. The output lists the actions and then the last verdict.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		t.Helper()
		var machine *readiness.Machine
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			t.Helper()
			var output strings.Builder
			for line := range strings.Lines(data.Input) {
				words := strings.Fields(line)
				var event readiness.Event = readiness.Started{}
				if words[0] == "Config" {
					config := readiness.Config{Name: "a", ServerCounts: []int{1}}
					setFields(t, reflect.ValueOf(&config).Elem(), words[1:])
					machine = readiness.New(config)
				} else {
					event = parseEvent(t, words)
				}
				for _, action := range machine.Step(event) {
					fmt.Fprintf(&output, "%s%v\n", reflect.TypeOf(action).Name(), action)
				}
			}
			return output.String() + formatVerdict(machine.Verdict())
		})
	})
}

func parseEvent(t *testing.T, words []string) readiness.Event {
	t.Helper()
	for _, candidate := range eventTypes {
		if eventType := reflect.TypeOf(candidate); eventType.Name() == words[0] {
			value := reflect.New(eventType).Elem()
			setFields(t, value, words[1:])
			event, _ := reflect.TypeAssert[readiness.Event](value)
			return event
		}
	}
	t.Fatalf("unknown event %q", words[0])
	return nil
}

func setFields(t *testing.T, target reflect.Value, assignments []string) {
	t.Helper()
	for _, assignment := range assignments {
		path, text, _ := strings.Cut(assignment, "=")
		field := target
		for name := range strings.SplitSeq(path, ".") {
			if field.Kind() == reflect.Pointer && field.IsNil() {
				field.Set(reflect.New(field.Type().Elem()))
			}
			if field = reflect.Indirect(field).FieldByName(name); !field.IsValid() {
				t.Fatalf("%v has no field %q", target.Type(), path)
			}
		}
		setValue(t, field, text)
	}
}

func setValue(t *testing.T, field reflect.Value, text string) {
	t.Helper()
	switch field.Interface().(type) {
	case bool:
		field.SetBool(true)
	case int, uint64:
		number, err := strconv.Atoi(text)
		require.NoError(t, err)
		field.Set(reflect.ValueOf(number).Convert(field.Type()))
	case []int, []string:
		elements := strings.Fields(strings.ReplaceAll(text, ",", " "))
		field.Set(reflect.MakeSlice(field.Type(), len(elements), len(elements)))
		for index, element := range elements {
			setValue(t, field.Index(index), element)
		}
	default:
		field.SetString(text)
	}
}

func formatVerdict(verdict readiness.Verdict) string {
	text := fmt.Sprintf("documents=%s credentials=%s up=%t", verdict.Documents, verdict.Credentials, verdict.IsUp)
	if verdict.RefusesAbsence {
		text += " refuses-absence"
	}
	if verdict.AdmitsHubReaders {
		text += " hub-readers"
	}
	if verdict.AdmitsWitnesses {
		text += " witnesses"
	}
	if verdict.IsFollowing {
		text += " following"
	}
	if verdict.Coverage != nil {
		text += fmt.Sprintf(" closed=%v awaited=%v", verdict.Coverage.Closed, verdict.Coverage.Awaited)
	}
	if verdict.Reason != "" {
		text += "\nreason: " + verdict.Reason
	}
	return text
}
