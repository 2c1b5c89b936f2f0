package cli

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/remote"
)

const day = 24 * time.Hour

func newCredentialCommand(g *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "credential", Short: "Issue, list and revoke device credentials", GroupID: groupSecurity}
	command.AddCommand(newCredentialIssueCommand(g), newCredentialListCommand(g), newCredentialRevokeCommand(g))
	return addClientFlags(command)
}

type issuedCredentials struct {
	Credentials []auth.IssuedCredential `json:"credentials"`
}

func (g *globalOptions) requestCredentials(ctx context.Context, request auth.IssueRequest) ([]auth.IssuedCredential, error) {
	var response issuedCredentials
	err := g.callServer(ctx, http.MethodPost, "/_credentials", map[string]any{
		"credentials": request.Credentials, "lifetime_seconds": int64(request.Lifetime / time.Second), "replace": request.Replace,
	}, &response)
	if err == nil && len(response.Credentials) != len(request.Credentials) {
		err = fmt.Errorf("the server issued %d credentials, expected %d", len(response.Credentials), len(request.Credentials))
	}
	return response.Credentials, err
}

func addLifetimeFlag(command *cobra.Command) *uint16 {
	return command.Flags().Uint16("days", uint16(auth.DefaultLifetime/day), "lifetime of each token in `days`; a node that syncs renews its token")
}

func convertLifetime(dayCount uint16) (time.Duration, error) {
	if lifetime := time.Duration(dayCount) * day; lifetime > 0 && lifetime <= auth.MaxLifetime {
		return lifetime, nil
	}
	return 0, newExitError(exitUsage, "--days: %d is outside 1 to %d", dayCount, auth.MaxLifetime/day)
}

func newCredentialIssueCommand(g *globalOptions) *cobra.Command {
	var listPath, outputPath, role, database string
	var read, write, upstreams, forwarders, groups []string
	var request auth.IssueRequest
	command := &cobra.Command{
		Use:   "issue (NAME | --list FILE)",
		Short: "Issue a token for one device, or for every device of a list",
		Long:  "Issue signed tokens on a hub. One name prints its token; a list prints CSV with the\ncolumns name, token and expires_at. With --upstream, each token is replaced by an enrollment\nstring for an app, which also holds the upstreams and the authority of --ca-file.\n\n" + deviceListHelp,
		Example: `  coppice credential issue tablet-17 --database orders --read crew-3 --write crew-3,depot-1 --output token
  coppice credential issue depot-1 --role depot --database orders --read depot-1,crew-3 --write '*'
  coppice credential issue --list tablets.csv --database orders --output tokens.csv`,
		Args: cobra.MaximumNArgs(1),
	}
	dayCount := addLifetimeFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if request.Lifetime, err = convertLifetime(*dayCount); err != nil {
			return err
		}
		switch {
		case (len(arguments) == 1) == (listPath != ""):
			return newExitError(exitUsage, "expected either NAME or --list FILE")
		case listPath != "":
			nodes, err := loadDeviceList(command, listPath, auth.Role(role), database)
			if err != nil {
				return err
			}
			if slices.ContainsFunc(nodes, func(n listedNode) bool { return n.address != "" }) {
				command.PrintErrln("coppice: warning: the column address has an effect only in `coppice fleet`")
			}
			request.Credentials = listCredentials(nodes)
		default:
			if command.Flags().Changed("group") {
				groups = append([]string{}, config.TrimItems(groups)...)
			}
			credential, err := newCredential(arguments[0], auth.Role(role), database, read, write, groups...)
			if err != nil {
				return newExitError(exitUsage, "%w", err)
			}
			if command.Flags().Changed("forwarders") {
				credential.Forwarders = append([]string{}, config.TrimItems(forwarders)...)
			}
			request.Credentials = []auth.Credential{credential}
		}
		enrollment, err := g.prepareEnrollment(config.TrimItems(upstreams))
		if err != nil {
			return err
		}
		return writeSecretOutput(command, outputPath, func() error { return g.issueAndPrint(command, request, listPath != "", enrollment) })
	}
	flags := command.Flags()
	flags.StringVar(&listPath, "list", "", "CSV `file` of devices; - is standard input")
	flags.StringVarP(&outputPath, "output", "o", "", "write to this new `file`, with mode 0600")
	flags.StringVar(&role, "role", "", "tablet, depot, hub or metrics (default: the role that the name had, or else tablet)")
	flags.StringVar(&database, "database", "", "the database of the grants")
	flags.StringSliceVar(&read, "read", nil, "`channels` that the device may read; * is all")
	flags.StringSliceVar(&write, "write", nil, "`channels` that the device may write; * is all")
	flags.StringSliceVar(&groups, "group", nil, "`names` of the groups whose grants and upstreams the device has (default: those that the name had)")
	flags.StringSliceVar(&upstreams, "upstream", nil, "`URLs` of the device's servers, in failover order; prints enrollment strings")
	flags.StringSliceVar(&forwarders, "forwarders", nil, "`names` of the depots that may forward the device's moves of documents that they do not hold (default: those that the name had)")
	flags.BoolVar(&request.Replace, "replace", false, "revoke the existing credential of each name")
	command.MarkFlagsMutuallyExclusive("list", "read")
	command.MarkFlagsMutuallyExclusive("list", "write")
	command.MarkFlagsMutuallyExclusive("list", "forwarders")
	command.MarkFlagsMutuallyExclusive("list", "group")
	return command
}

// prepareEnrollment returns an enrollment without a token, or nil without upstreams.
func (g *globalOptions) prepareEnrollment(upstreams []string) (*auth.Enrollment, error) {
	if len(upstreams) == 0 {
		return nil, nil
	}
	for _, upstream := range upstreams {
		if address, err := remote.ParseURL(upstream); err != nil {
			return nil, newExitError(exitUsage, "--upstream: %w", err)
		} else if address.User != nil {
			return nil, newExitError(exitUsage, "--upstream: %s has a user name or password, which every device would receive", remote.RedactURL(upstream))
		}
	}
	settings, err := g.loadClientConfig()
	if err != nil {
		return nil, err
	}
	authorities, err := settings.TLS.LoadAuthorities()
	enrollment := &auth.Enrollment{Upstreams: upstreams}
	for _, certificate := range authorities {
		enrollment.Authorities = append(enrollment.Authorities, certificate.Raw)
	}
	return enrollment, err
}

func (g *globalOptions) issueAndPrint(command *cobra.Command, request auth.IssueRequest, isList bool, enrollment *auth.Enrollment) error {
	issued, err := g.requestCredentials(command.Context(), request)
	for index := 0; err == nil && enrollment != nil && index < len(issued); index++ {
		enrollment.Token = issued[index].Token
		issued[index].Token, err = enrollment.Encode()
	}
	if err != nil {
		return err
	}
	rows := [][]string{{issued[0].Token}}
	if isList {
		rows = [][]string{{"name", "token", "expires_at"}}
		for _, credential := range issued {
			rows = append(rows, []string{credential.Name, credential.Token, credential.ExpiresAt.Format(time.RFC3339)})
		}
	}
	var writeErr error
	err = g.printResult(command, issuedCredentials{issued}, func(output io.Writer) { writeErr = csv.NewWriter(output).WriteAll(rows) })
	if err = errors.Join(err, writeErr); err != nil {
		return fmt.Errorf("the tokens were issued but not saved; issue them again with --replace: %w", err)
	}
	return nil
}

func newCredentialListCommand(g *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the credentials of the fleet, without their tokens", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return printRows(g, command, "/_credentials", "credentials", []any{"NAME", "ROLE", "ENROLLED", "REVOKED", "GRANTS"}, func(row auth.CredentialInfo) []any {
				grants := formatGrants(row.Grants)
				if len(row.Groups) > 0 {
					grants = strings.TrimPrefix(fmt.Sprintf("%s; groups %v", grants, row.Groups), "; ")
				}
				if len(row.Forwarders) > 0 {
					grants += fmt.Sprintf("; forwarders %v", row.Forwarders)
				}
				return []any{row.Name, row.Role, row.EnrolledAt.Format(time.DateOnly), row.Revoked, grants}
			})
		},
	}
}

func formatGrants(grants auth.Grants) string {
	var parts []string
	for _, database := range slices.Sorted(maps.Keys(grants)) {
		parts = append(parts, fmt.Sprintf("%s: read %v write %v", database, grants[database].Read, grants[database].Write))
	}
	return strings.Join(parts, "; ")
}

func newCredentialRevokeCommand(g *globalOptions) *cobra.Command {
	var force bool
	command := &cobra.Command{
		Use: "revoke NAME", Short: "Revoke a credential on every server and end its sessions", Args: cobra.ExactArgs(1),
		Example: "  coppice credential revoke tablet-17",
		RunE: func(command *cobra.Command, arguments []string) error {
			path := fmt.Sprintf("%s?force=%t", client.JoinPath("_credentials", arguments[0]), force)
			if err := g.callServer(command.Context(), http.MethodDelete, path, nil, nil); err != nil {
				return err
			}
			return g.printConfirmation(command, arguments[0], "Revoked %s.")
		},
	}
	command.Flags().BoolVar(&force, "force", false, "revoke a name whose credential has not yet replicated to this hub")
	return command
}

func newCredential(name string, role auth.Role, database string, read, write []string, groups ...string) (auth.Credential, error) {
	credential := auth.Credential{Name: name, Role: role, Groups: groups}
	if len(read)+len(write) > 0 {
		if database == "" {
			return credential, errors.New("the channels have no database; pass --database")
		}
		credential.Grants = newGrants(database, read, write)
	}
	return credential, credential.Validate()
}

func newGrants(database string, read, write []string) auth.Grants {
	return auth.Grants{database: {Read: config.TrimItems(read), Write: config.TrimItems(write)}}
}
