package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestNewPasswordIsOneLine(t *testing.T) {
	for input, expected := range map[string]string{
		"long password": "long password", "long password\n  \n": "long password", "\ufeff\r\nlong password\r\n": "long password",
		"password\nlong password\n": "", "long password \r\n": "", "\n": "",
	} {
		command := new(cobra.Command)
		command.SetIn(strings.NewReader(input))
		if password, err := readNewPassword(command); password != expected || (err == nil) != (expected != "") {
			t.Errorf("password of %q = %q, %v; expected %q", input, password, err, expected)
		}
	}
}
