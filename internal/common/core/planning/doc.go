// Package planning has what operators tell the planner: departures, vehicles, and each depot's settings
// and tariff. These items have a JSON form, and are validated and evaluated as the messages of planning.proto.
package planning
