package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// operandFlags name what a command acts on, so a repetition reads as a list. A repetition of
// another single-valued flag overrides it, as scripts that append flags expect.
var operandFlags = []string{"database", "channel", "rev", "keep", "attachment"}

// singleValue is a flag value that refuses to be set to a second, different text.
type singleValue struct {
	pflag.Value
	isSet bool
}

func (v *singleValue) Set(text string) error {
	if v.isSet && text != v.String() {
		return fmt.Errorf("the flag takes one value, and is already %q", v.String())
	}
	v.isSet = true
	return v.Value.Set(text)
}

// refuseRepeatedOperands applies singleValue to the operandFlags of command and its descendants.
func refuseRepeatedOperands(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if flag.Value.Type() == "string" && slices.Contains(operandFlags, flag.Name) {
			flag.Value = &singleValue{Value: flag.Value}
		}
	})
	for _, child := range command.Commands() {
		refuseRepeatedOperands(child)
	}
}
