package skycube.hub.asks;

/** Finds the orders that wait to go to a site. Workers may fill those of different sites at the same time. */
public interface SiteOrders {
    SiteOrderBatcher to(String site);
}
