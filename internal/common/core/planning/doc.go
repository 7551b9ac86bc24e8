// Package planning evaluates and validates what operators tell the planner: departures, vehicles,
// and each depot's settings and tariff. Its types are the messages of planning.proto.
package planning
