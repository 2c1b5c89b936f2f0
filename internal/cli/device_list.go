package cli

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/config"
)

const (
	maxDeviceListBytes = 16 << 20
	// maxHeaderLine bounds the search for the header below a spreadsheet's title rows.
	maxHeaderLine = 20
)

const deviceListHelp = `The list is a CSV file (comma, semicolon or tab) with a header row. The columns
name, read and write are required; role and database are optional. Start the name
of a column of your own with #. Separate several channels by spaces, or write them
as a JSON array; "*" is every channel. Repeat a name on another row to grant
another database. The optional column upstream names the device's depots, which
become its forwarders, and the optional column group its groups.`

var deviceListColumns = []string{"name", "read", "write", "role", "database", "address", "upstream", "group"}

// listedNode is one device of a list. Its upstreams become its forwarders. Only `coppice fleet` reads address.
type listedNode struct {
	auth.Credential
	placement
	address   string
	upstreams []string
	// assignedURLs are the upstreams that a sharded fleet gives the node's group.
	assignedURLs []string
	// groupDatabases are the fleet's databases in which the node has a grant through groups.
	groupDatabases []string
}

// loadDeviceList reads the list at path, or standard input for "-".
func loadDeviceList(command *cobra.Command, path string, defaultRole auth.Role, defaultDatabase string) ([]listedNode, error) {
	nodes, err := loadPlacedDeviceList(command, path, defaultRole, defaultDatabase)
	if err != nil {
		return nil, err
	}
	if err := checkUnsharded(nodes); err != nil {
		return nil, newExitError(exitUsage, "%s: %w", path, err)
	}
	return nodes, nil
}

// loadPlacedDeviceList is loadDeviceList for a list that may have values in shardColumns.
func loadPlacedDeviceList(command *cobra.Command, path string, defaultRole auth.Role, defaultDatabase string) ([]listedNode, error) {
	input, err := openInput(command, path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	nodes, err := parseDeviceList(input, defaultRole, defaultDatabase)
	if err != nil {
		return nil, newExitError(exitUsage, "%s: %w", path, err)
	}
	return nodes, nil
}

func parseDeviceList(input io.Reader, defaultRole auth.Role, defaultDatabase string) ([]listedNode, error) {
	content, err := io.ReadAll(io.LimitReader(config.NewTextReader(input), maxDeviceListBytes+1))
	if err != nil {
		return nil, err
	}
	if len(content) > maxDeviceListBytes {
		return nil, fmt.Errorf("the list exceeds %d bytes", maxDeviceListBytes)
	}
	// encoding/csv does not end a line at a lone carriage return, which Excel for Mac writes.
	reader, header, err := findHeader(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content)))
	if err != nil {
		return nil, err
	}
	var nodes []listedNode
	indexByName := map[string]int{}
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if strings.TrimSpace(strings.Join(cells, "")) == "" || slices.Equal(normalizeHeader(cells), header) {
			continue
		}
		node, err := parseDeviceRow(header, cells, defaultRole, defaultDatabase)
		if index, isRepeated := indexByName[node.Name]; err == nil && isRepeated {
			err = nodes[index].addGrants(node)
		} else if err == nil {
			indexByName[node.Name], nodes = len(nodes), append(nodes, node)
		}
		if err != nil {
			line, _ := reader.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
	}
	if len(nodes) == 0 || len(nodes) > auth.MaxBatchSize {
		return nil, fmt.Errorf("the list has %d devices, expected 1 to %d", len(nodes), auth.MaxBatchSize)
	}
	return nodes, nil
}

// findHeader returns a reader positioned after the header row. The delimiter is the one that yields the required columns.
func findHeader(content string) (*csv.Reader, []string, error) {
	for _, delimiter := range ",;\t" {
		reader := csv.NewReader(strings.NewReader(content))
		reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = delimiter, -1, delimiter != '\t'
		for range maxHeaderLine {
			cells, _ := reader.Read() // A row that does not parse is not the header.
			header := normalizeHeader(cells)
			if !slices.Contains(header, "name") || !slices.Contains(header, "read") || !slices.Contains(header, "write") {
				continue
			}
			return reader, header, validateHeader(header)
		}
	}
	return nil, nil, fmt.Errorf("no header row with the columns name, read and write in the first %d rows", maxHeaderLine)
}

func validateHeader(header []string) error {
	for index, column := range header {
		switch {
		case column == "" || strings.HasPrefix(column, "#"):
		case !slices.Contains(deviceListColumns, column) && !slices.Contains(shardColumns, column):
			return fmt.Errorf("unknown column %q; expected one of %s, or %q for a column of your own", column, strings.Join(deviceListColumns, ", "), "#"+column)
		case slices.Index(header, column) != index:
			return fmt.Errorf("the header has two columns named %q", column)
		}
	}
	return nil
}

func normalizeHeader(cells []string) []string {
	header := make([]string, len(cells))
	for index, cell := range cells {
		header[index] = strings.ToLower(strings.TrimSpace(cell))
	}
	return header
}

func parseDeviceRow(header, cells []string, defaultRole auth.Role, defaultDatabase string) (listedNode, error) {
	row := map[string]string{}
	for index, cell := range cells {
		cell = strings.TrimSpace(cell)
		switch {
		case !utf8.ValidString(cell):
			return listedNode{}, errors.New("the text is not UTF-8; save the list as CSV UTF-8")
		case index < len(header) && header[index] == "" && cell != "":
			return listedNode{}, fmt.Errorf("the value %q is in column %d, which has no name in the header", cell, index+1)
		case index < len(header):
			row[header[index]] = cell
		case cell != "":
			return listedNode{}, fmt.Errorf("the value %q is beyond the header's %d columns; separate channels by spaces", cell, len(header))
		}
	}
	node := listedNode{address: row["address"], upstreams: splitNames(row["upstream"])}
	node.Region, node.GatewayPair = row["region"], row["gateway"]
	read, readError := parseChannelCell(row["read"])
	write, err := parseChannelCell(row["write"])
	if err = cmp.Or(readError, err); err == nil {
		role := cmp.Or(auth.Role(strings.ToLower(row["role"])), defaultRole)
		if role == config.RoleGateway {
			if len(read)+len(write) > 0 {
				return node, errors.New("a gateway takes no grants; it reads the channels of its depots and tablets")
			}
			node.Credential, node.IsGateway = auth.Credential{Name: row["name"], Role: auth.RoleDepot}, true
			return node, auth.ValidateName(node.Name)
		}
		groups := append([]string(nil), splitNames(row["group"])...) // An empty cell keeps the groups that the name had.
		node.Credential, err = newCredential(row["name"], role, cmp.Or(row["database"], defaultDatabase), read, write, groups...)
	}
	return node, err
}

// parseChannelCell parses separated names, or a JSON array, in which a name may contain a separator.
func parseChannelCell(cell string) (channels []string, err error) {
	if !strings.HasPrefix(cell, "[") {
		return splitNames(cell), nil
	}
	if json.Unmarshal([]byte(cell), &channels) != nil {
		return nil, fmt.Errorf("the value %q begins with [ but is not a JSON array of strings", cell)
	}
	return channels, nil
}

// splitNames splits a cell at white space, commas and semicolons.
func splitNames(cell string) []string {
	return strings.FieldsFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || r == ',' || r == ';' })
}

// addGrants merges a further row of the same name.
func (n *listedNode) addGrants(row listedNode) error {
	if row.Role != n.Role || len(row.Grants) == 0 || len(n.Grants) == 0 || len(row.Groups) > 0 && !slices.Equal(row.Groups, n.Groups) || row.address != "" && row.address != n.address ||
		len(row.upstreams) > 0 && !slices.Equal(row.upstreams, n.upstreams) {
		return fmt.Errorf("%q is repeated, but not with the same role, address and upstream and another database", n.Name)
	}
	for database, grant := range row.Grants {
		if _, isRepeated := n.Grants[database]; isRepeated {
			return fmt.Errorf("%q is listed twice for database %q", n.Name, database)
		}
		n.Grants[database] = grant
	}
	return nil
}

func listCredentials(nodes []listedNode) []auth.Credential {
	credentials := make([]auth.Credential, len(nodes))
	for index, node := range nodes {
		credentials[index] = node.Credential
		if len(node.upstreams) > 0 {
			credentials[index].Forwarders = node.upstreams
		}
	}
	return credentials
}
