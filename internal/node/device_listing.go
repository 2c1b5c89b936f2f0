package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node/devices"
)

// ListDevices answers query for the database name. A hub lists the whole fleet, and any other node the devices that have synced with it.
func (n *Node) ListDevices(ctx context.Context, name string, query devices.Query) (devices.Page, error) {
	database, err := n.store.Database(name)
	if err != nil {
		return devices.Page{}, err
	}
	authenticator, logicalName, table := n.authenticator.Load(), database.LogicalName(), new(devices.Table)
	listsFleet := authenticator != nil && n.options.Role == RoleHub
	if listsFleet {
		select {
		case <-n.reports.loaded:
			table = &n.reports.table
		case <-ctx.Done():
			return devices.Page{}, context.Cause(ctx)
		}
	}
	local, err := n.devices.ListReports(database, !listsFleet)
	if err != nil {
		return devices.Page{}, err
	}
	local = n.nameServer(local)
	listing, ownName := devices.NewListing(time.Now(), logicalName, query, table, local), cmp.Or(auth.GetName(n.GetOwnToken()), n.options.Name)
	if own := table.FindReport(logicalName, ownName); own != nil && own.Server != n.options.Name {
		listing.OmitRelayed(ownName)
	}
	addHolder := func(holder auth.Holder) {
		listing.AddEnrollment(devices.Enrollment{
			Name: holder.Name, Role: string(holder.Role), EnrolledAt: holder.EnrolledAt, Groups: holder.Groups, IsRevoked: holder.IsRevoked,
			HasGrant:       holder.HasGrant && holder.Name != ownName,
			IsMoved:        !listsFleet && len(holder.Servers) > 0 && !slices.Contains(holder.Servers, ownName),
			IsOutsideGroup: query.Group != "" && !slices.Contains(holder.AllGroups, query.Group),
		})
	}
	if listsFleet {
		err = authenticator.VisitAllHolders(ctx, logicalName, addHolder)
	} else if authenticator != nil {
		names := make([]string, len(local))
		for index, report := range local {
			names[index] = report.Name
		}
		slices.Sort(names)
		err = authenticator.VisitHolders(logicalName, slices.Compact(names), addHolder)
	}
	return listing.Finish(), err
}
