package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/server/address"
)

// globalOptions is the state that all commands share.
type globalOptions struct {
	json    bool
	command *cobra.Command // the running command; nil until its command line is accepted
	// environmentDefaults supplies the COPPICE_* variables that the environment lacks.
	environmentDefaults map[string]string
}

// addClientFlags declares, on command and its subcommands, the flags that newClient reads,
// and those of extraKeys in the configuration.
func addClientFlags(command *cobra.Command, extraKeys ...string) *cobra.Command {
	flags := command.PersistentFlags()
	flags.String("url", "", "server `URL` (default: the node running on --config or --data)")
	flags.String("token-file", "", "`file` that holds a bearer credential, instead of the administrator's password")
	config.AddFlags(flags, append(extraKeys, "data", "admin.user", "admin.password_file", "tls.ca_file")...)
	return command
}

func (g *globalOptions) loadConfig() (config.Config, error) {
	return config.Load(g.command.Flags(), g.getVariable)
}

// loadConfigWithoutDefaultRole is loadConfig, but leaves Role empty if nothing sets it.
func (g *globalOptions) loadConfigWithoutDefaultRole() (config.Config, error) {
	defaults := config.Default()
	defaults.Role = ""
	return config.LoadOver(defaults, g.command.Flags(), g.getVariable)
}

func (g *globalOptions) getVariable(name string) string {
	return cmp.Or(os.Getenv(name), g.environmentDefaults[name])
}

func (g *globalOptions) hasConfigFile() bool {
	return g.command.Flags().Changed("config") || os.Getenv("COPPICE_CONFIG") != ""
}

// clientVariables are the settings that select a server and authenticate to it.
var clientVariables = []string{
	"COPPICE_CONFIG", "COPPICE_DATA", "COPPICE_ADMIN_USER", "COPPICE_ADMIN_PASSWORD", "COPPICE_ADMIN_PASSWORD_FILE", "COPPICE_TLS_CA_FILE",
}

// loadClientConfig is loadConfig without the environment variables that only a node reads.
func (g *globalOptions) loadClientConfig() (config.Config, error) {
	return config.Load(g.command.Flags(), func(name string) string {
		if slices.Contains(clientVariables, name) {
			return os.Getenv(name)
		}
		return g.environmentDefaults[name]
	})
}

// getVariableUnlessFlag returns "" if the command line has one of overridingFlags.
func (g *globalOptions) getVariableUnlessFlag(name string, overridingFlags ...string) string {
	if slices.ContainsFunc(overridingFlags, g.command.Flags().Changed) {
		return ""
	}
	return os.Getenv(name)
}

func (g *globalOptions) getExplicitURL() string {
	return cmp.Or(g.command.Flags().Lookup("url").Value.String(), g.getVariableUnlessFlag("COPPICE_URL", "config", "data"))
}

// clientRunner is the body of a command that talks to a server.
type clientRunner func(ctx context.Context, c *client.Client, arguments []string) error

// newClientCommand completes command with the client flags and a RunE that calls run.
func (g *globalOptions) newClientCommand(command *cobra.Command, run clientRunner) *cobra.Command {
	command.RunE = func(command *cobra.Command, arguments []string) error {
		c, err := g.newClient()
		if err != nil {
			return err
		}
		defer c.CloseIdleConnections()
		return run(command.Context(), c, arguments)
	}
	return addClientFlags(command)
}

// newClient returns a client of the server at --url, or else of the node that
// runs on the configured data directory.
func (g *globalOptions) newClient() (*client.Client, error) {
	settings, err := g.loadClientConfig()
	if err != nil {
		return nil, err
	}
	flags := g.command.Flags()
	options := client.Options{
		URL:   g.getExplicitURL(),
		User:  settings.Admin.User,
		Token: g.getVariableUnlessFlag("COPPICE_TOKEN", "admin-user", "admin-password-file"),
	}
	// The password in the default data directory is not sent to a server that the user named.
	hasPasswordSource := options.URL == "" || flags.Changed("data") || settings.Data != config.Default().Data ||
		settings.Admin.Password != "" || settings.Admin.PasswordFile != ""
	if options.URL == "" {
		if options.URL, err = readServerURL(settings); err != nil {
			return nil, err
		}
		options.TLS = address.BuildTLSConfig(settings.Data)
	}
	if path := flags.Lookup("token-file").Value.String(); path != "" {
		options.Token, err = config.ReadTokenFile("--token-file", path)
	} else if hasPasswordSource {
		options.Password, err = settings.ReadAdminPassword()
	}
	if err == nil && options.TLS == nil {
		options.TLS, err = settings.TLS.LoadClientConfig()
	}
	if err != nil {
		return nil, err
	}
	c, err := client.New(options)
	if err != nil {
		return nil, newExitError(exitUsage, "--url: %w", err)
	}
	return c, nil
}

func readServerURL(settings config.Config) (string, error) {
	serverURL, err := address.Find(settings.Data)
	if errors.Is(err, address.ErrNotRunning) {
		return "", newExitError(exitUnavailable,
			"%w on data directory %s: start `coppice serve`, or pass --config, --data or --url", err, settings.Data)
	}
	return serverURL, err
}

// printResult prints value as one line of JSON with --json, and otherwise calls printText.
func (g *globalOptions) printResult(command *cobra.Command, value any, printText func(io.Writer)) error {
	output := command.OutOrStdout()
	if !g.json {
		printText(output)
		return nil
	}
	encoded, err := json.Marshal(value, json.Deterministic(true))
	if err != nil {
		return err
	}
	_, err = output.Write(append(encoded, '\n'))
	return err
}

// callServer sends one JSON request to the server that the flags name.
func (g *globalOptions) callServer(ctx context.Context, method, path string, request, response any) error {
	server, err := g.newClient()
	if err != nil {
		return err
	}
	defer server.CloseIdleConnections()
	return server.DoJSON(ctx, method, path, request, response)
}
