package cli

import (
	"reflect"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/auth"
)

func TestParseDeviceListAcceptsSpreadsheetForms(t *testing.T) {
	expected := []auth.Credential{
		{Name: "tablet-1", Role: auth.RoleTablet, Grants: auth.Grants{"orders": {Read: []string{"crew-1"}, Write: []string{"crew-1", "depot-1"}}}},
		{Name: "depot-1", Role: auth.RoleDepot, Grants: auth.Grants{"orders": {Read: []string{"depot-1"}, Write: []string{"*"}}}},
	}
	for name, content := range map[string]string{
		"plain":           "name,role,read,write\ntablet-1,,crew-1,crew-1 depot-1\ndepot-1,depot,depot-1,*\n",
		"byte order mark": "\ufeffName;Role;Read;Write\r\ntablet-1;Tablet;crew-1;crew-1,depot-1\r\n;;;\r\ndepot-1;DEPOT;depot-1;*",
		"title and notes": "Devices, January\n\nwrite\tname\t#note\tread\trole\ncrew-1 depot-1\ttablet-1\tspare\tcrew-1\n*\t depot-1 \t\tdepot-1\tdepot\n",
		"carriage return": "name,role,read,write\rtablet-1,,crew-1,crew-1 depot-1\rdepot-1,depot,depot-1,*\r",
		"JSON array":      "name;role;read;write\ntablet-1;;crew-1;\"[\"\"crew-1\"\",\"\"depot-1\"\"]\"\ndepot-1;depot;depot-1;*",
		"quoted":          "name, role, read, write,,\ntablet-1, , crew-1, \"crew-1, depot-1\",,\ndepot-1, depot, depot-1, *,,\n",
	} {
		nodes, err := parseDeviceList(strings.NewReader(content), auth.RoleTablet, "orders")
		if actual := listCredentials(nodes); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: parseDeviceList() = %+v, %v, expected %+v", name, actual, err, expected)
		}
	}
}

func TestParseDeviceListMergesDatabases(t *testing.T) {
	nodes, err := parseDeviceList(strings.NewReader("name,database,read,write\nt,orders,a,b\nt,parts,c,\n"), auth.RoleTablet, "")
	if err != nil || len(nodes) != 1 || formatGrants(nodes[0].Grants) != "orders: read [a] write [b]; parts: read [c] write []" {
		t.Errorf("parseDeviceList() = %+v, %v, expected one device with two databases", nodes, err)
	}
}

func TestParseDeviceListNamesTheMistake(t *testing.T) {
	for content, expected := range map[string]string{
		"name,read,wirte\nt,a,a\n":            "no header row",
		"name,read,write,read\nt,a,a,b\n":     `two columns named "read"`,
		"name,read,write,rol\nt,a,a,depot":    `unknown column "rol"`,
		"name,read,write,\nt,a,a,b":           `line 2: the value "b" is in column 4`,
		"name,read,write\nt,['a'],a":          "line 2: the value \"['a']\" begins with [",
		"name,read,write\n":                   "0 devices",
		"name,read,write\nt,a,b,c\n":          `line 2: the value "c" is beyond`,
		"name,read,write\nt,a,a\n\nt,b,b":     `line 4: "t" is listed twice`,
		"name,read,write\nt,,\n":              "line 2: a tablet or a depot needs at least one grant",
		"name,read,write\n../t,a,a\n":         "line 2: name",
		"name,read,write\nt,\xe9,a\n":         "line 2: the text is not UTF-8",
		"name,read,write\nt,\"a,a\n":          "line 2",
		"name,role,read,write\nt,unknown,a,a": `line 2: role "unknown"`,

		"name,database,read,write,upstream\nt,a,x,x,d1\nt,b,x,x,d2": `line 3: "t" is repeated`,
	} {
		if _, err := parseDeviceList(strings.NewReader(content), auth.RoleTablet, "orders"); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("parseDeviceList(%q) = %v, expected an error with %q", content, err, expected)
		}
	}
}
